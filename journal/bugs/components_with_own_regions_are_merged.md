# Components that number their ranks from 0 are merged without a word, if their regions differ

**Found by** an independent test of the readers, by a model.

**How it showed** The ocean and the ice each have ranks 0 to 3, which run side by side for 10 ms a step. The file has a `component` column. `replay` makes four ranks of 20 ms, with status 0 and no note. The run of 0.5 s is told as 1 s.

**Cause** `check_are_calls` looks at that column only where two rows have the same region. This comes from reading the code.

**Fix** A rank that has two names in such a column is refused, whatever its regions.

**Test** `tests/bugs/import/components_with_own_regions_are_merged.py`.
