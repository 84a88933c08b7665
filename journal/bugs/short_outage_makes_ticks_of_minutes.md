# With small rings, a short outage makes a tick of minutes

**Found by** an independent test of the core, by a model.

**How it showed** With rings of 32 KB for 200 regions, an outage of 25 s brought a tick of 328 s, and one of 38 s a tick
of 44 minutes. The tick outlasted the outage, so a sound cluster saved nothing. Hosts that were given back a minute
later took 90 s with them, and their agents exited with 0.

**Cause** `RingWriter::tick_doublings` (`src/recorder/library/ring_writer.cc`) doubles for each 32nd of the room, so a
piece that takes several of those multiplies the tick by 8 or more. A tick's end is chosen when it begins, and stays
when the ring is freed.

**Fix** Not mended yet.

**Test** `tests/bugs/ticks/short_outage_makes_ticks_of_minutes.py`.
