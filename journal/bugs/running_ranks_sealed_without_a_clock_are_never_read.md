# Running ranks that were sealed without the clock are never read

**Found by** an independent test of the core, by a model.

**How it showed** A job started before its aggregators. A host was given back while its rank ran, and the agent put the
steps on two stores and exited with 0. The aggregators then started and fetched the segment, but made all its steps a
`missing` gap. The stores dropped the segment at the run's end.

**Cause** `KeepingAggregator::open_rings` (`src/salvage/keeping_aggregator.cc`) leaves such a segment to a later agent,
also when none comes and the root gives those ranks up.

**Fix** Such a segment is placed by the run's footing like any other, once its ranks have been missed. At first the run
then never ended: the root took the segment for a rank that was heard running after the others had ended. So a leaf no
longer counts a rank as active on a segment's word.

**Test** `tests/bugs/salvage/running_ranks_sealed_without_a_clock_are_never_read.py`.
