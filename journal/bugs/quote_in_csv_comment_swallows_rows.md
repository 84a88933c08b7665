# A quoted word in a CSV comment swallows the rows after it

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** 50 of 100 steps were missing, with status 0.

**Cause.** A quote that opened a cell was followed over line ends to the next one that could close it, and the whole
was then dropped as a comment. A title, or a note in an unused column, could do the same.

**Fix.** Only a well quoted cell, in a row that is no comment, may go on over a line's end. Otherwise the quote is
text, or the row is refused by its line.

**Test.** `tests/bugs/import/quote_in_csv_comment_swallows_rows.py`. Also `Csv.*`.
