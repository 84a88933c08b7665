# A retry of a job that saved only its header is mixed with that job's sealed rows

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A hand-started job lost its aggregator and one host before its first block, and the other host sealed
its 40 steps. The job was started again with the same cluster file, at once or 12 s later. The trace was finished, with
no gap, mark or logged error. It had rank 0 of the first job beside rank 1 of the second for 40 steps, and then rank 1
alone. 5 of 5. The changelog says that a retry is no longer saved with the rows of the attempt before it, and
docs/cluster.md that a second job is not saved and the root logs an error. If both hosts had sealed, the retry is
untraced with no error. Unlike the known issue, the aggregators had started and no agent is late.

**Cause** The retry's root takes the identity from the header. So `may_be_of_earlier_attempt`
(src/salvage/keeping_aggregator.cc) trusts the old segment at once, and the older ring keeps its rank. Without a saved
step there is no opening, so the retry's other ranks are taken too.

**Fix** Until a step is saved, roles that were started by hand [judge every segment alike](../whose-rows.md), with or
without an identity, and so does `close`. While no ring is heard, segments are read only if they cover all ranks. In
that time a segment waits up to 5 s longer after a failover.

**Test** `tests/bugs/salvage/retry_after_only_a_header_mixes_two_jobs.py`.
