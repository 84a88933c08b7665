# `close` of release 1.3 ends a run of format 4 without the rows that its hosts sealed, and no later `close` gets them

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Every reader of 1.3 refuses that run by its format, but `close` exits with 0. The trace has no gap
and no mark. This release's `close` then says that the run had ended, though the stores still hold the segments of all
ranks. Trigger: the aggregator is killed, the hosts are given back, and the run is closed from a host that has not been
upgraded.

**Cause.** `close` never looked for segments once the log had an end, even one that `close` had made.

**Fix.** Such an end gives way to the segments in a file. The stores still take an end from release 1.3, so their own
copy stays short.

**Test.** `tests/bugs/upgrades/old_close_ends_a_new_run_without_its_segments.py`, now with the previous release, which reads
segments. `tests/bugs/salvage/close_if_any_ignores_late_segments.py` has an end that went without them.
