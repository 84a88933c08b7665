# An exported array replayed with an overload that it never had

**Found by** A reading of [the same bug in CSV files](exported_csv_forgets_finished_ranks.md), by a model.

**How it showed** Half of eight equal ranks finished after a third of the run. Replayed from an array, they counted as idle, and the others as overloaded.

**Cause** An array has zeros for a finished rank, and no place for a mark.

**Fix** A rank that falls idle still waits. So where waits are timed to the end, `replay` ends a rank whose later values are all zero, and says so.
An array without waits cannot tell the two apart, and its ranks all run to the end.

**Test** `tests/bugs/import/exported_array_forgets_finished_ranks.py`.

**Later** `replay` says so of an array without waits. See [the rule](../csv-meaning-is-given.md).
