# Go-to reads "steps 100 to 199" as step 100

**Found by.** An independent test of the report and the viewer.

**How it showed.** So it did with "100 - 199".

**Cause.** The pattern of numbers ended at the first blank.

**Fix.** Ranges in words, with blanks or with dots are read as ranges.

**Test.** `tests/bugs/viewer/goto_range_in_words.py`.
