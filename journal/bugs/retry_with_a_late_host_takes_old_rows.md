# A retry whose host is late takes that host's rows of the attempt before

**Found by** the journal of [the first fix](../whose-rows.md).

**How it showed** An attempt without aggregators sealed one host's rows. In the retry that host's agent came over 5 s
late, and all 100 steps were saved with the old values.

**Cause** The segment has no identity, and no live ring claims its rank.

**Fix** A store says how long it has held each segment, and a file has its age. The root's heartbeat says when the first
ring that is heard was opened. A segment that is older than that is not read while the root can wait, so its ranks count
as silent. Only lengths of time are compared: to compare calendars would delay every host whose calendar is behind.
An age is the lesser of what the monotonic clock and the calendar say. With the first alone, 5 of 1,500 simulated runs waited
for their own segments, because a store's clock had jumped.

Ranks may also run one after another, and a host of this very run would then have written the same bytes at the same
time. So at first the segment was taken after all once a ring was half full, and a retry whose host was later than that was still
mistaken. Now it is refused for good and stays, and a user whose ranks run in turn says so: see [proof of a run](../proof-of-a-run.md).

**Test** `tests/bugs/salvage/retry_with_a_late_host_takes_old_rows.py`, and in the simulation
`Segment.OfAnEarlierAttemptDoesNotStandInForALateHostWhateverTheCalendarsSay` and
`Segment.OfAnEarlierAttemptIsNeverTakenAndStays`.
