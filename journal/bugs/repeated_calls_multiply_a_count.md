# Repeated calls multiply a count

**Found by** An independent test of the fixes to figures, by a model.

**How it showed** Each row was a solver's call, and repeated its rank's cells. A rank with 15 calls against 10 "had 1.50 times the cells". Release 1.4.0 says 1.00.

**Cause** `join_column` took rows for blocks whenever all regions have equally many, even if each rank only repeats a number of its own. It said so, but exited with 0.

**Fix** Rows are blocks only if a rank's numbers differ, or if ranks differ in nothing but how many rows they have.

**Test** `tests/bugs/import/repeated_calls_multiply_a_count.py`.
