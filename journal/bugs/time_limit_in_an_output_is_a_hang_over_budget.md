# In a tight budget, a time limit that falls into an ordinary output is called a hang

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 0 writes for 4 s in every 300th step. The job is killed 3 s into its third output. With widened windows, `report` says "Hang: rank 0 did not come out of output". At full detail it does not.

**Cause** `longest_step_ns` in hang.cc takes the mean step of each window, which hides a long one.

**Fix** All that a window took beyond the pace of those beside it may be one step's. The blocks' times of single steps did not help, since widening spreads them evenly.

**Test** `tests/bugs/report/time_limit_in_an_output_is_a_hang_over_budget.py`.
