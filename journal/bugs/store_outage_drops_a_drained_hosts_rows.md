# An outage of two stores can drop the rows of a host that was given back

**Found by** an independent test of the tree's fixes.

**How it showed** 77 of 250 steps became a gap, though no aggregator failed.

**Cause** Another aggregator may win the lapsed lease. It takes the old root for dead and moves its tiles, whose rows were nowhere else.

**Fix** The agent seals those rows in a [segment](../segments.md) on two stores, so no leaf has the only copy.

**Test** `ends/store_outage_drops_a_drained_hosts_rows`; `GivenBackHost.*` in the simulation.
