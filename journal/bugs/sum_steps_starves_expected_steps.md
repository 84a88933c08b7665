# With `--sum-steps`, a true `--expected-steps` left most of the budget unspent

**Found by** An independent test of the libraries.

**How it showed** Windows were widened with 5% of the budget used.

**Cause** The budget took the program's steps for the trace's.

**Fix** `run` divides them by `--sum-steps` or `LAGGARD_SUM_STEPS`. The root
[divides by a sum that the program sets](programs_own_sum_starves_expected_steps.md).

**Test** `sum_steps_starves_expected_steps.py`.
