# A new run is saved with an earlier attempt's rows from the stores, and ended at once. Its own ranks are not traced

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `runs` lists no run of that name, and the new job shares no folder with the earlier one, so nothing
shows that the name is spoilt. The trace is `finished` and has no mark. The known issue of rows on disk needs the same
folder; this does not. Trigger: the aggregator of a first attempt never starts. Its ranks finish, and its agents are
stopped. The job is then started properly, in a new folder.

**Cause.** An aggregator took a segment without an identity for any run of that name, and its ranks reached the leaf
first.

**Fix.** Such a segment must have the same aggregators, and yields to live rings. See [whose rows they
are](../whose-rows.md), which also has the case that is left.

**Test.** `tests/bugs/salvage/new_run_takes_old_segments_from_the_stores.py` and `retry_with_the_same_aggregators_takes_old_rows.py`.
