# Late aggregators never find a run that is all sealed

**Found by** an independent test of the core, by a model.

**How it showed** A job ended before its aggregators had started, and its agents left all rows on the stores. The
aggregators then saved nothing and never exited, and `status` said that no process had started. `close` saves the rows
once they are stopped.

**Cause** `KeepingAggregator::tend` (`src/salvage/keeping_aggregator.cc`) looks for segments only once the plan has a
tree, and the root learns the number of ranks only from an agent.

**Fix** Only the words: `status` says that the stores have sealed rows, and that `close` saves them. No more is safe. An
aggregator that starts before a retry's agents sees exactly the same, for as long as that retry waits in the queue. To
take the rows would end the run, and the whole retry would go untraced. As it is, nothing is lost.

**Test** `tests/bugs/salvage/late_aggregators_never_find_a_sealed_run.py` shows what remains, and
`tests/bugs/salvage/status_hides_a_sealed_run.py` checks the words.
