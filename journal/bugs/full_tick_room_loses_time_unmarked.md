# With the smallest rings, part of a tick's time was missing, with no gap

**Found by** an independent test of the core.

**How it showed** Up to 0.5 s of each rank, in about half of the runs.

**Cause** A recorder without room went on adding to a piece that the agent had read as ended. It ran out of room because ticks
began to double at half of the room, though in a small ring a quarter of that is reserved.

**Fix** They double from half of what can be used. The agent leaves a piece open while its recorder may lack the room to end it,
which also holds for earlier recorders. A ring with room for few pieces starts with longer ticks, for those of
`small_ring_gets_ticks_of_seconds` doubled ten times before the first could be saved. That such a tick is lost in a kill was
[mended apart](kill_in_an_outage_loses_a_long_tick.md).

**Test** Both scripts; `TickTest.APieceThatGrowsForLackOfRoomIsNotReadAsEnded`.
