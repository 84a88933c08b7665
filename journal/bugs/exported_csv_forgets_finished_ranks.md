# An exported run replays with an overload that it never had

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** After an export and a replay, ranks that had finished early counted as idle, and `report` blamed
the others.

**Cause.** The export has zeros for a finished rank, just as for an idle one.

**Fix.** A CSV export of such a run has a last column, `finished`, and `replay` ends those ranks there. Taking
trailing zeros for an end would have hidden ranks that really fall idle. An array has no place for the mark, and
[goes by its waits](exported_array_forgets_finished_ranks.md).

At first the column came with any departure in the trace. The fault scenario `dying_processes` showed that an export
of the same saved steps then changed as the run went on, so now only the selection counts.

**Test.** `test_readers_agree.py::test_an_export_replays_with_its_finished_ranks`.
