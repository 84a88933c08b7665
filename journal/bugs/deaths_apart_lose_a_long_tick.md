# Ranks that are killed seconds apart lose a tick that an outage has lengthened

**Found by** mending [one_death_leaves_part_of_a_long_tick](one_death_leaves_part_of_a_long_tick.md).

**How it showed** A kill lost more than 2.6 s, as a marked gap.

**Cause** A ring holds one sum for each region and tick. So the rows of ranks that live on cannot be cut at the first death.

**Why it stayed open** That tick is either partial or a gap. To save it in part was tried, and broke the promise of whole windows.

**Fix** A tick is whole if it has all that each rank recorded in it, and the trace says when each died. See [lives](../lives.md).

**Test** `ends/deaths_apart_lose_a_long_tick` and `Death.OfRanksSecondsApartLosesNoTick`.
