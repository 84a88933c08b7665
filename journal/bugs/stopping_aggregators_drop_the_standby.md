# Stopping aggregators drop the standby

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** A host is lost while one of its ranks is in a slow first step, and the aggregators are restarted in good order 15 s later. The whole run is then a gap. Release 1.4.0 has saved all of it up to the loss.

**Cause** The run now waits for that step for two minutes, and its standby ticks are only in the leaves' memory. ScheduleKeeper::choose saves them only once rows are given up, however long the host is silent, and not for a flush.

**Fix** It is also saved if a rank is silent while an aggregator is stopping. A first fix went by requests for a flush, which a run without any step never has.

**Test** `failover/stopping_aggregators_drop_the_standby`; `Outage.ThatNeverEndsKeepsTheStandbyThroughARestartOfTheAggregators`.
