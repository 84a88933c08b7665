# Unseen death erases the hang before it

**Found by** an independent test of the core, by a model.

**How it showed** A rank that hangs and is then killed while its agent stands still is saved as dead from the agent's last look on. The ticks of the hang are saved with no gap and no time of that rank, though it was in its work all along. `report` then says that no process worked, and the rank that kept all others waiting is in no list of the slowest.

**Cause** A life ended at the earliest time of its death, and the rank counted as absent from all ticks in which it may still have lived.

**Fix** If a death is uncertain by over 3.5 s, the ticks up to its latest time are a `process_died` gap. The ring keeps when it was first found dead, so a later reader does not widen that. The cost: the other ranks lose those ticks too, even if the death came at once. The tick of the last sign of life is still saved, and so are all after a death that is known to within 3.5 s, since otherwise every death that the kernel cannot time would make a gap.

**Test** `ends/unseen_death_erases_the_hang_before_it`; `Ticks.ThatAnUnseenDeathMayHaveCutAreAGap`.
