# Where regions are numbered from 1, `--wait-regions 1-2` marks the regions 2 and 3

**Found by** an independent test of the readers, by a model.

**How it showed** A CSV file numbers its timers 1, 2 and 3. `--wait-regions 1,2` marks those two. `--wait-regions 1-2` marks 2 and 3 without a word, so a wait is saved as work and work as a wait.

**Cause** `find_columns` tries a name first, and takes a range for columns from 0, also where its ends are the names of other regions. `columns_named` does the same for `--regions`.

**Fix** `replay` and the readers refuse a range if one of its ends is the name of a region in another column. The message says to list the names.

**Test** `tests/bugs/import/range_of_numbered_regions_marks_the_wrong_waits.py`.
