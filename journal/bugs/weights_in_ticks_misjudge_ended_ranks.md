# Weights in ticks misjudge ended ranks

**Found by** An independent test of the readers, by a model.

**How it showed** Four equally busy ranks, of which two ended early, had the weights 570, 702, 1,364 and 1,364.

**Cause** A rank's share of the run was counted in ticks, which lengthen with the run's age. A window in which it ended counted whole.

**Fix** A tick counts by its length, a rank's last tick by half, and a widened window by the steps that the rank ran in it. The weights were then 998 to 1,001.

**Test** `tests/bugs/readers/weights_in_ticks_misjudge_ended_ranks.py`.
