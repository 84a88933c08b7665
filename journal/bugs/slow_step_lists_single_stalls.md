# `stragglers` lists a step that is slow on all ranks as stalls of single ranks

**Found by** Independent trials of release 1.3.

**Cause** Such a step also scatters far more than others, and ranks were judged by the usual scatter.

**Fix** If nine ranks in ten took twice as long as beside it, a rank must lie three quartile distances above the upper quartile of that step. Beside one huge value the others decode as zero, so their exact sum decides.

**Test** `tests/bugs/report/slow_step_lists_single_stalls.py`.
