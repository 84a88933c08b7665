# One long value halved the rings for good

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** An outage of 70% of a ring made a gap, long after a step of 5 s had been saved.

**Cause** A leaf kept the least capacity that it had ever heard.

**Fix** It keeps the latest of each rank.

**Test** `ticks/one_long_step_halves_rings`; `TileBufferTest.ARingIsAsLargeAsItsAgentLastSaid`.
