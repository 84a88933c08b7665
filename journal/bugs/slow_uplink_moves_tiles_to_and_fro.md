# A slow link from an agent was taken for a broken one

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** At 700 kbit/s, an agent with a backlog accused one leaf after another, and each move dropped the rows that it
had sent.

**Cause** A message took longer than the agent waits for its answer, while small ones to others got through.

**Fix** The wait counts from the last time that the kernel saw a part of the backlog acknowledged.

**Again** With [segments](../segments.md), a host whose ranks had ended sent four copies of its rows over the same link, and 2 runs of 3 failed. It now seals
only once its rows are no longer on their way.

**Test** `failover/slow_uplink_moves_tiles_to_and_fro`.
