# With summed steps, a skipped step shifts that rank's later rows

**Found by.** An independent test of the clients and connectors.

**How it showed.** With `--sum-steps 4`, after rank 1 had skipped step 1, its sums covered steps 6-9 beside the
others' 4-7, and were saved as exact.

**Cause.** A skip ended the sum at once, and began the count again.

**Fix.** It marks the sum, which ends at its usual step and is a gap.

**Test.** `tests/bugs/ticks/skip_shifts_summed_steps.py`.
