# An aggregator on a thin link keeps its tile beside an idle one

**Found by** an independent test, by a model.

**How it showed** On 10 Mbit/s, most steps after the rings had filled were lost, and `status` blamed ranks.

**Cause** The root never weighed a leaf's pace.

**Fix** See [slow links](../slow-links.md).

**Test** `failover/slow_aggregator_keeps_its_tile`, and `tests/sim/slow_links_test.cc`.
