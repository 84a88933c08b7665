# Pause at the end costs all steps

**Found by** an independent test of the fixes to the standby, by a model.

**How it showed** An agent is paused for 12 s, from a slow first step until the ranks have finished. All 50 steps are then saved as 14 ticks of 1.28 s, though every ring has them. Release 1.4.0 saves the steps.

**Cause** By reading: the root takes up the standby as soon as all ranks that it hears have ended, and cannot go back to steps.

**Fix** Not mended yet.

**Test** `ticks/pause_at_the_end_costs_all_steps`.
