# If a drained host's last rows were lost with their leaf, so were all later steps

**Found by** reading.

**How it showed** Ranks finished ten steps ahead, their agent got SIGTERM, and their leaf was restarted. The other ranks' next 50
steps were a gap, of which only ten had rows of that host.

**Cause** The ledger listed a rank only once its rows were settled. Until then its leaf alone knew that it had finished.

**Fix** Once the agent of such ranks stops or falls silent, the ledger lists them as *leaving*, with the place where they ended in their own
steps and on the run's clock. A new leaf waits for their rows only up to there, under any schedule, and takes the agent's word if that returns.
It costs about 30 bytes and its name for each finished host in each record until then, and one record without steps. The rows that the leaf had were still a gap, until [segments](../segments.md).

**Test** `ends/drained_hosts_leaf_is_lost`, which fails before the fix;
`TileBufferTest.ANewLeafWaitsForALeavingRankOnlyUpToItsEndAndStillTakesItsRows`.
