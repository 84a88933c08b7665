# In ticks, a long timed wait between polls is saved as work

**Found by** reading [an earlier fix](timed_wait_between_polls_is_work.md).

**How it showed** A rank rested twice for 12 s between its polls. Only 8.8 s were saved as waiting. Rests of 4 s are saved rightly.

**Cause** Only a timed wait's end shows that it was a nap, and the ticks are saved before that.

**Fix** Once a timed wait of over a second has run out between two polls, the next from that place is waiting from its start. If it is woken, the recorder takes that back, though not from ticks
that are saved by then. Other threads' books cannot take anything back, so they are as before. The same program now has 17 of its 24 s.

**Still open** The loop's first such rest. Until it ends, the program has done just what one does that polls once and then waits for its workers, and a tick must be saved within seconds.
So no guess is right for both. Those ticks could state an error, but the agent does not learn that a rest is undecided.

**Test** `tests/bugs/polls/long_timed_wait_between_polls_is_work_in_ticks.py`, which is expected to fail. `PollingLoopTest.OnlyALongTimedWaitThatHasRunOutBeforeIsAWaitFromItsStart` tests the fix.
