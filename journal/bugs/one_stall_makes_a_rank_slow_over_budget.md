# In a tight budget, one stall gives a sound rank a far too low speed in the exported costs

**Found by** an independent test of the readers, by a model.

**How it showed** All 64 ranks take 20 us for a cell. Rank 12 stalls once, which adds 2% to its time, and has the speed 0.98 at full detail. In a budget that widens the windows its speed falls far below that, so a partitioner would take much of its work away.

**Cause** `mean_line` in count_sample.cc gives all planes the same weight, whether they hold one step or 64. The fit and the report's figures for each unit use it too. This comes from reading the code.

**Fix** Each plane weighs as many steps as it stands for.

**Test** `tests/bugs/counts/one_stall_makes_a_rank_slow_over_budget.py`.
