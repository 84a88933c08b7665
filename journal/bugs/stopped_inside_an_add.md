# A stop of over 3 s inside `laggard_add` makes a gap of one tick

**Found by** an independent test, as part of [stopped_inside_a_call](stopped_inside_a_call.md).

**How it showed** Two stops of three each cost a `missing` gap of one tick.

**Cause** The call reads the clock and then adds its time. Stopped before the reading, it will add to a later tick. Stopped
after it, it will add to this one. Its memory looks the same in both cases.

**What failed** To wait until the process goes on leaves a hang unsaved. Adding first, or reading the clock twice, only moves the doubt: the two
sides must agree, which plain stores cannot make them do.

**Fix** The call asks, reads the clock, and is granted its addition by one atomic exchange. An agent that takes the piece as ended first refuses it by another, and the
call then reads the clock again. [The ring's third layout](../ring-layout.md) has the cost.

**Test** `ticks/stopped_inside_an_add`; `Ticks.HaveNoGapWhereAProcessIsStoppedInsideAnAdd`; two of `TickTest`.
