# A second job under a live run's name took the run at its next change of root

**Found by** an independent test of the core.

**How it showed** The first job saved nothing more and never ended. Before the first block, the second job was saved in its
place.

**Cause** Its aggregator hears no root, so it stands all the time. Once elected it heard its own aggregators, and had no reason
to step down.

**Fix** The header has a digest of the aggregators' addresses, if they were started by hand. A root with another list gives way
to any candidate while it misses ranks, and waits 8 s before it saves a run's first step. To refuse it outright was rejected,
since an operator may move aggregators. If the first job had no aggregator for those 8 s and had saved nothing, the second still
took its place. So the header now names a ring, which such a root must hear: see [proof of a run](../proof-of-a-run.md).

At first a header without a digest, as `run` and earlier releases write, made nobody a guest. A second test showed that.

**Test** `failover/second_jobs_aggregator_takes_the_run`, also with `EARLY=1`; `stores/hand_started_aggregator_takes_a_jobs_run`;
`failover/second_job_takes_a_run_that_has_only_its_header`.
