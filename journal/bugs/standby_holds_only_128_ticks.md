# The standby holds only its first 128 ticks

**Found by** an independent test of the fixes to the standby, by a model, as a lead.

**How it showed** By reading: with `first_step_seconds` at 600, a host that is lost after 250 s takes all but the first 164 s.

**Cause** A leaf holds two blocks, and the standby's ticks never grew.

**Fix** The root doubles them when 124 have passed. At first the agents sent them anew, so a host that was lost in the 5 s before that took the whole standby with it.
Now the leaves add up the ticks that they have, since [no copy is dropped](../no-copy-is-dropped.md).

**Test** `Outage.ThatBeginsAfterMinutesWithoutAStepTakesOnlyItsLastTicks`, and `HeldCopies.OfAStandbyOutlastTheDoublingOfItsTicks`.
