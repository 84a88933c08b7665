# Late aggregators never find a run that is all sealed

**Found by** an independent test of the core, by a model.

**How it showed** A job ended before its aggregators had started, and its agents left all rows on the stores. The
aggregators then saved nothing and never exited, and `status` said that no process had started. `close` saves the rows
once they are stopped.

**Cause** `KeepingAggregator::tend` (`src/salvage/keeping_aggregator.cc`) looks for segments only once the plan has a
tree, and the root learns the number of ranks only from an agent.

**Fix** None. An aggregator that starts before its own ranks sees just the same if an earlier attempt has left rows
under that name. To take them would [save the wrong attempt](../whose-rows.md), and end the run before the retry had
begun. Nothing is lost: `runs` lists the run, and `close` saves it.

**Test** `tests/bugs/salvage/late_aggregators_never_find_a_sealed_run.py`.
