# A kill during an outage lost far more than 2.6 s

**Found by** an independent check of the promises under load.

**How it showed** With rings of 32 KB for 103 regions, a job was killed after 30 s, in an outage of 25 s. Its trace had 3.8 s.

**Cause** An outage lengthens ticks so that the rings last, and a killed rank's tick in progress had no row.

**Fix** A dead rank's open piece is closed at its last call or the last look at it. If that is over 1.28 s into a tick, it has a
row there, as a rank that finishes has. At first that was saved [even if others outlived it](one_death_leaves_part_of_a_long_tick.md).

**Test** `ends/kill_in_an_outage_loses_a_long_tick`, which fails before the fix;
`TickTest.ADeathKeepsALongTickInProgressEvenUnseenAndInsideACall`.
