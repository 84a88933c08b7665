# A checkpoint whose size grows with the rank was told as noise

**Found by** A test of the fix for [a slow writer](slow_writer_vanishes_in_a_slowdown.md), which had caused it.

**How it showed** Two steps of 3 to 12 s took 54% of the run, and no step was named.

**Cause** A long step was left to later searches whenever its slowest rank took much longer than the quick ones. Among graded times, those find nothing.

**Fix** It is left to them only if a few ranks lie far beyond the spread of the rest. None of 180 shapes then loses its slowdown.

**Test** `tests/bugs/report/uneven_checkpoint_is_called_noise.py`, which failed before.
