# The standby holds only its first 128 ticks

**Found by** an independent test of the fixes to the standby, by a model, as a lead.

**How it showed** By reading: with `first_step_seconds` at 600, a host that is lost after 250 s takes all but the first 164 s.

**Cause** A leaf holds two blocks, and the standby's ticks never grew.

**Fix** The root doubles them when 124 have passed, and the agents send them anew. A host that is lost within a beat of that takes the whole standby with it.

**Test** `Outage.ThatBeginsAfterMinutesWithoutAStepTakesOnlyItsLastTicks`.
