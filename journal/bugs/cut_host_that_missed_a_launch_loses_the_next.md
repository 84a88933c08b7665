# A cut-off host that had no part in one launch lost the next

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** No step was saved, also after the printed `close`.

**Cause** Its count of earlier namesakes differed from the others', and its rank had started late or not ended, so it
did not seem to have lived with theirs. If its ranks went on after SIGTERM, it left without keeping their rows at all.

**Fix** Under a name that may repeat, rows that began with the launch fit last, unless both their count and their start
say that they are earlier. A host keeps the rows of a launch without roles 15 s after SIGTERM, and again if it then sees
the ranks end.

**Test** `launch/cut_host_that_missed_a_launch_loses_the_next`.
