# Over budget, a block in which no rank was in any region killed every root

**Found by** an independent test of the core.

**How it showed** With no fault, each aggregator in turn died of SIGSEGV, and nothing more was saved.

**Cause** Such a block has no regions. Its ladder took the largest of no bounds, and divided by a size of zero.

**Fix** The ladder treats it as a block with one quiet region.

**Test** `failover/idle_block_crashes_the_root`, which fails before the fix; `BlockJob.FitsABlockWithoutRegionsIntoAnyBudget`.
