# A killed rank's part of a long tick was saved beside the others' whole ones

**Found by** seed 1145 of the simulation, whose check was then loosened, and by comparing the manual with its promises.

**How it showed** In the last saved tick, one rank had 4 s less than the others.

**Cause** The fix of [kill_in_an_outage_loses_a_long_tick](kill_in_an_outage_loses_a_long_tick.md) gave a dead rank a row, whatever the others did.

**Fix** The root saves such a tick only if the run ended there. If a death was timed, the row holds all of that life, and no rank may outlive it by
over 1.28 s. If it reaches only to a last sign of life, none may go on for over 20 ms. Otherwise the tick is a `process_died` gap. The simulation's
check is as strict as it was at first. The cost is [that tick](deaths_apart_lose_a_long_tick.md).

**Test** `ends/one_death_leaves_part_of_a_long_tick`, which fails before the fix; seed 1145.
