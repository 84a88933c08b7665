# A stop of over 3 s inside `laggard_add` makes a gap of one tick

**Found by** an independent test, as part of [stopped_inside_a_call](stopped_inside_a_call.md).

**How it showed** Two stops of three each cost a `missing` gap of one tick.

**Cause** The call reads the clock and then adds its time. Stopped before the reading, it will add to a later tick. Stopped
after it, it will add to this one. Its memory looks the same in both cases.

**Still open** The tick cannot be known until the process goes on, and to wait for that leaves a hang unsaved. Adding first only
moves the doubt to the other side of the reading. It would take an atomic exchange with the agent in each call, which the
recorder avoids for its cost. Other calls, and a process that dies there, cost no tick.
Not tried: the agent could close the tick without the time, and note in the ring that the recorder must move it to the next piece.

**Test** `ticks/stopped_inside_an_add`, which is expected to fail.
