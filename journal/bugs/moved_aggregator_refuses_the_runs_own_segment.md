# An aggregator that is first started at another address than planned refuses the run's own sealed rows, and they are lost

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** The aggregator's host is down as the job begins. One host's rank finishes, and its agent seals the
rows on two stores and exits with 0. The operator names another host for the aggregator, and starts the other agent
again. Trigger: the aggregators' addresses change before the first record. Release 1.4 does not have it.

**Cause.** KeepingAggregator::may_be_of_earlier_attempt() takes another digest of the addresses for proof of another
job, though no live ring ever claims those ranks.

**Fix.** A segment that began together with a ring that is heard is taken, whatever its aggregators.

**Test.** `tests/bugs/salvage/moved_aggregator_refuses_the_runs_own_segment.py`.
