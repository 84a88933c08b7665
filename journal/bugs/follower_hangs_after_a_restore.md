# A follower hangs after a restore

**Found by** an independent test of the core, by a model.

**How it showed** The stores were restored under a running job. A follower that had seen more next looked when the log
had grown past its place. It said that no store had a record, kept trying, and did not exit at the run's end.
That also came once without a pause.

**Cause** Not confirmed. It seems to read on from its old offset, and to take the failure for an outage.

**Fix** The guess was right: a mark cannot tell whether a longer log continues it. If no store gives the next record,
the reader now fetches the header of its last one, and fails if that is another.

**Test** `tests/bugs/stores/follower_hangs_after_a_restore.py`.
