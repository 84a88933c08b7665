# An outage of two stores can drop the rows of a host that was given back

**Found by** an independent test of the tree's fixes.

**How it showed** 77 of 250 steps became a gap, though no aggregator failed.

**Cause** Another aggregator may win the lapsed lease. It takes the old root for dead and moves its tiles, whose rows were nowhere else.

**Still open** It was found too late for a fix to be tried. A leaf could keep such rows until they are settled, and get its tile back.

**Test** `ends/store_outage_drops_a_drained_hosts_rows`, which is expected to fail.
