# Pause at the end costs all steps

**Found by** an independent test of the fixes to the standby, by a model.

**How it showed** An agent is paused for 12 s, from a slow first step until the ranks have finished. All 50 steps are then saved as 14 ticks of 1.28 s, though every ring has them. Release 1.4.0 saves the steps.

**Cause** By reading: the root takes up the standby as soon as all ranks that it hears have ended, and cannot go back to steps.

**Fix** Where there are steps to lose, the standby is taken up only when rows are given up, or the aggregators that hold it are about to go (`BlockClock::copies_may_go`). An agent that stops, or
a rank that ends, endangers no copy. But `laggard run` kills its aggregators 30 s after the command, so there a silent host gets 20 s from the others' end.
A rank that hangs at its work in its first step and is then killed no longer counts as a server either, so the others keep their steps.

**Test** `ticks/pause_at_the_end_costs_all_steps`; `Outage.FromASlowFirstStepUntilAfterTheEndCostsNoStep`, `Hang.InAFirstStepCostsTheOthersNoStepThoughTheJobIsKilled`.
