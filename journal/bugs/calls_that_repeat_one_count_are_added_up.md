# Calls that repeat one count are added up

**Found by** An independent test of the fixes to figures, by a model.

**How it shows** All ranks have 1,000 cells, and each row of a call repeats that. `replay` saves 2,000 or 3,000 for a rank.

**Cause** Such rows have the same numbers as those of [equal blocks](repeated_calls_multiply_a_count.md), which must be added up.

**Fix** In part. A rank keeps its blocks for some steps, so the file is refused if the number of rows changes in over a third of them, as a solver's calls do
(`Csv.EqualCountsAreNotAddedUpWhereTheirRowsComeAndGo`). An independent test showed that this refused meshes that are logged rarely, so a column such as `block` now lets them in. A steady number of calls is byte for byte a file of blocks. Only a refusal of both would be right for each,
and that would turn away every block-structured mesh.

**Test** `tests/bugs/import/calls_that_repeat_one_count_are_added_up.py`.

**Later** Both are now refused until `--repeated-counts` says which they are. See [the rule](../csv-meaning-is-given.md).
