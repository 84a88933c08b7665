# Repeated calls multiply a count

**Found by** An independent test of the fixes to figures, by a model.

**How it showed** Each row was a solver's call, and repeated its rank's cells. A rank with 15 calls against 10 "had 1.50 times the cells". Release 1.4.0 says 1.00.

**Cause** `join_column` takes rows for blocks whenever all regions have equally many, even if each rank only repeats a number of its own. It says so, but exits with 0.

**Fix** Not mended yet.

**Test** `tests/bugs/import/repeated_calls_multiply_a_count.py`.
