# Sigterm leaves late rows unsaved

**Found by** an independent test of the launcher, by a model.

**How it showed** An aggregator that gets SIGTERM exits after 4 of its 8 s and leaves whole steps unsaved, if a host's rows come over 1.5 s after the signal. It has had those rows for 2 s by then.

**Cause** A stopping aggregator asked to save only the steps that it knew of 1.5 s after the signal, whether or not every agent had spoken since.

**Fix** Its wish [grows until every agent has reported](sigterm_in_a_rest_saves_old_steps.md).

**Test** `failover/sigterm_leaves_late_rows_unsaved`; `Rest.LetsNoAggregatorStopBeforeTheStepsOfALateAgentAreSaved`.
