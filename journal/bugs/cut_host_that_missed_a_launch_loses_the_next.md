# A cut-off host that had no part in one launch lost the next

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** 0 of 30 steps, also after the printed `close`.

**Cause** Its count of earlier namesakes differed from the others', and its rank had started too late to have lived with
theirs.

**Fix** Under a name that may repeat, rows that began with the launch fit last. They do not if both their count and
their start say that they are earlier.

**Test** `launch/cut_host_that_missed_a_launch_loses_the_next`.
