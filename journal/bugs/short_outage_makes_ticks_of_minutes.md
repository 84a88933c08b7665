# With small rings, a short outage makes a tick of minutes

**Found by** an independent test of the core, by a model.

**How it showed** With rings of 32 KB for 200 regions, an outage of 25 s brought a tick of 328 s, and one of 38 s a tick
of 44 minutes. The tick outlasted the outage, so a sound cluster saved nothing. Hosts that were given back a minute
later took 90 s with them, and their agents exited with 0.

The same ring needs no outage if the program marks no step: a host that was given back or lost after 14 s of the wait for one left nothing.

**Cause** `RingWriter::tick_doublings` (`src/recorder/library/ring_writer.cc`) doubles for each 32nd of the room, so a
piece that takes several of those multiplies the tick by 8 or more. A tick's end is chosen when it begins, and stays
when the ring is freed.

**Fix** A ring has room for 32 pieces of ticks, by [the rule on ends](../known-ends.md), and the same outage makes ticks of 10 s. Where the folder
has too little room for that, the ring [lies outside it](../known-ends.md#rings-outside-their-folder). With 100 KB for a host, the same outage made ticks of 82 s before that. These ways were thought through, and not built:

| Option | Why not |
|---|---|
| At most double a tick for each piece | Five pieces then last 40 s, and a longer outage is a gap where it is now one window |
| Give ticks the room of steps that are not marked | It helps only runs that can never return to steps, and a tick still lasts about as long as the outage |
| End the open piece once the ring is freed | Nothing is freed, since the earlier pieces lie in the same long tick |
| End it when the agent says that saving works | The smallest tick around a piece of 20 s is 82 s or more half of the time, since ticks end on multiples of their length |
| The same, and one window up to a moment that the root names | It would work. It needs a new message to the recorders, and pieces whose level is fixed only at their end |

**Test** `tests/bugs/ticks/short_outage_makes_ticks_of_minutes.py`, and `TickTest.ASmallRingsTicksStayShorterThanTheOutage`.
