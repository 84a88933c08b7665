# One stall of a rank that nobody waited for turned the run to the clock

**Found by** an independent test of the core.

**How it showed** After a stall of 8 s in step 30, the other 270 steps were saved as ticks.

**Cause** Once the rank ended its next step, the lead that the stall had made counted as one that grows.

**Fix** If one unusually long step can explain half of the growth, the root measures again from that rank's next step on. Components
that have had such a step turn to the clock 5 s and a step later than before.

**Test** `ticks/one_slow_step_turns_to_clock`, which fails before the fix; `ScheduleChooserTest.OneStallIsNoOtherComponentButHidesNone`.
