# Python rounds exact sums

**Found by** An independent test of the readers, by a model.

**How it showed** Sums past 2^53 were off by one or two in 16 of 20 steps.

**Cause** They reached Python as doubles.

**Fix** What rounding takes comes along, and a column that needs it has Python's integers. Nullable 64-bit integers would have changed how gaps read in every script, and do not hold every sum.

**Test** `tests/bugs/readers/python_rounds_exact_sums.py`.
