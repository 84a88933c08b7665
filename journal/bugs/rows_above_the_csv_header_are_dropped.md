# Rows above a CSV file's header were dropped in silence

**Found by.** An independent test of the readers.

**How it showed.** After `sort -n`, which puts the header below step 0's rows, the trace lacked that step and its stall of 9 s.

**Cause.** Everything above the header was taken for a title.

**Fix.** A row there whose step, rank and time are numbers is refused with its line. It is not taken as data, since a table of settings can look the same.

**Test.** `tests/bugs/import/rows_above_the_csv_header_are_dropped.py`, which fails without the fix.
