# A gap lowered what one rebalance may cost

**Found by** An independent test of the answers.

**How it showed** 277 ms for 695 ms.

**Cause** The saved steps' saving was divided by the rebalances of all steps.

**Fix** Only saved steps count.

**Test** `tests/bugs/report/break_even_counts_gap.py`.
