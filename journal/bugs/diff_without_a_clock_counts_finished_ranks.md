# Without a clock, ranks that finish early make a run look faster

**Found by.** An independent test of the readers, as a lead.

**How it showed.** For one trace `diff` gave 4.84 s and `report` 6.77 s.

**Cause.** `diff` took a step's length from the mean of all ranks, and the report from those that still ran.

**Fix.** Both take it from those that still run. The regions' times stay means of all ranks, and the rest is "in no
region", as it is with a clock.

**Test.** `tests/bugs/diff/diff_without_a_clock_counts_finished_ranks.py`, which fails without the fix.
