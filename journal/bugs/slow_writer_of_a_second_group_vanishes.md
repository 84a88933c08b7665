# A checkpoint's slow writer was named only in the first group

**Found by** A test of the fix for [graded checkpoints](uneven_checkpoint_is_called_noise.md), which had caused it.

**How it showed** Its 26% of the run was only a slowdown of all.

**Cause** Ranks far beyond the rest were sought in one group.

**Fix** They are sought in each.

**Test** `tests/bugs/report/slow_writer_of_a_second_group_vanishes.py`, which failed before.
