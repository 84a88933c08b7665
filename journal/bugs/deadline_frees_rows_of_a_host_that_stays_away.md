# A deadline freed the rows for a host that stayed away until the run's end

**Found by** reading what [an earlier fix](rows_are_freed_for_a_gap_that_they_could_fill.md) left.

**How it showed** A host's agent was away from step 16 of 300, with `--deadline-seconds 5`. It came back after the run's
end and handed its rows over, yet `close --out` lacked steps 16 to 287. No ring had ever been full.

**Cause** Rows were kept only once the root gave up on the run's last ones. Each earlier part of the same gap freed the
other hosts' rows.

**Fix** The plan's `keeps_rows_until` says how far a deadline has given steps up. Until a later step is saved, that counts
as `keeps_rows`. A running rank's ring then holds the given-up rows, but only while they leave half of it free. Without
that limit a full ring would drop every new row, no later step could be saved, and so nothing would ever free it.

**Cost** During such a gap a ring has as little as half its room, and the run's segments stay. Hosts that end in it seal at once, and not in turns. A hang gets no note until a step is saved again.

**Test** `tests/bugs/salvage/deadline_frees_rows_of_a_host_that_stays_away.py`, which failed before.
