# `runs` and `close` deny a run that has only segments

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** `runs` said "No runs". After the aggregator had been moved in the cluster file, `close` spoke of "the
rows of only 0 of 0 ranks".

**Cause** `runs` listed only logs. `close` counted the rows after it had left out those that were sealed for other
aggregators.

**Fix** `runs` also asks each store whose segments it holds. `close` says why it left the rows out, and how to take
them. It cannot take them by itself, since [a namesake's](close_gives_a_job_its_namesakes_rows.md) look the same. Such a
trace still has the default budget and bounds: only the aggregators were told the run's own.

**Test** `tests/bugs/salvage/run_with_only_segments_is_not_found.py`.
