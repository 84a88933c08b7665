# A congested link shifts a host's ticks

**Found by** an independent test of the core, by a model.

**How it showed** Other traffic kept 0.6 s of packets queued on the way to one host for a run's first 30 s. All
calendars were right, and three ranks entered a region together. The trace has that host's rank there 0.6 s before the
others, with no gap and no mark, 5 times of 5. Links with a steady delay of 0.3 s gave such a shift for the whole run.

**Cause** `FreshClock` doubles the round trip that it accepts until any will do, and the reading is late by the whole
delay. `RingClock::suits` (`src/agent/ring_clock.cc`) doubts it for 15 s, and then puts the ring back by that much,
although its calendar lies within the round trip.

**Fix** The run's clock lies between a reading and that plus its round trip. If the host's calendar lies there too, it is taken instead.
A host with both a slow link and a wrong calendar is still placed only to within its round trip, since nothing tells how that divides between the two ways.

The trace now states that round trip, as [the clock's error](../clock-error.md).

**Test** `tests/bugs/ticks/congested_link_shifts_a_hosts_ticks.py`.
