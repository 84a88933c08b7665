# After an outage, ticks stayed long if a rank idled or a finished host was given back

**Found by** an independent test of the core.

**How it showed** They stayed at 10 s to the run's end.

**Cause** The run takes the highest level of all rings. An idle rank's open piece kept its level, and so did the last word of an
agent that had gone.

**Fix** A piece needs only the level of its age once its last call is in a saved tick. A leaf forgets the pace of a silent agent whose ranks are
all ended and settled.

At first it asked for no level at all. Ticks then shortened in each long region, and the short blocks for that spent a small budget
(`long_regions_hurry_every_block`), or kept long steps from returning (`steps_never_return_while_ticks_flap`).

**Test** Those two scripts; `ticks/ticks_stay_long_after_an_outage`, also with `DRAIN=1`;
`TickTest.AnIdleProcessNeedsLongTicksOnlyUntilItsLastCallIsSaved`.
