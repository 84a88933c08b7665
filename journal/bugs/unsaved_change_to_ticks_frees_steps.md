# A change to ticks that was never saved cost steps, as a false `ring_full` gap

**Found by** a lead of an independent test of the core, and seed 309 of `simulation --rough`.

**How it showed** After a gap, the run turned to ticks, and its root failed before it had saved one. The next went on in steps, and lacked the first of them.

**Cause** Ticks after a gap begin at a later moment, and agents freed all before it at once.

**Fix** They wait until one of those ticks is settled. A crowded ring's first ticks can be longer for it. At first an agent that started just then still freed them, since it knew of the change only by comparing two schedules at its own settled step. It now compares them at the new schedule's first.

**Test** `TickTest.StepsThatTicksAfterAGapPassOverStayUntilOneOfThoseIsSaved` and `TheyAlsoStayUnderAnAgentThatStartsJustThen`, each of which fails before the fix.
