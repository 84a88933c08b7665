# Joined CSV files with commented headers are all read by the first

**Found by.** An independent test of values, from input to reader.

**How it showed.** Times were 1,000 times too long, or steps and ranks were swapped, with no message.

**Cause.** A later header that begins with `#` was skipped as a comment.

**Fix.** A comment that names the columns in other places, or with another unit, is refused by its line.

**Test.** `tests/bugs/import/joined_csv_with_commented_headers.py`. Also `Csv.FlawsAndAmbiguitiesAreNamed`.
