# Subtotal column is counted twice

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** With `dynamics = advect + mix` beside other columns, a run of 8.1 s was read as 15 s.

**Cause** A column was compared only with the sum of all others.

**Fix** `csv_subtotals.cc` fits each timer to the smaller ones by least squares, rounds the weights to 0 or 1, and checks that set in every row. With too few rows it tries all sets of twelve neighbours. It does so for regions in rows too. Among 40 steady timers some set is nearly always within 1% of another, so the sum must also follow its parts' noise. A parent with over 1% of time of its own is still not found.

**Test** `tests/bugs/import/subtotal_column_is_counted_twice.py`, and `Csv.ASubtotalIsNamedAndAChanceSumIsNot`.
