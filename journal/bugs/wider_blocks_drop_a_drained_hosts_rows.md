# Wider blocks made a leaf drop the rows of a host that was given back

**Found by** an independent test of the core.

**How it showed** With a tight budget and no failure, 480 of 600 steps became a gap.

**Cause** A leaf began anew when its credit changed, and counted on the agents to send their rows again.

**Fix** It keeps them.

**Test** `ends/wider_blocks_drop_a_drained_hosts_rows`; `TileBufferTest.KeepsItsRowsWhenTheCreditChanges`.
