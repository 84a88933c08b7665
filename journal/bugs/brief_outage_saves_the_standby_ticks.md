# Brief outage saves the standby ticks

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** An agent is paused for 10 s just as a run turns to ticks. All of the run until the pause's end is then saved in ticks of 1.28 s, though every ring has it in ticks of 80 ms or less.

**Cause** ScheduleKeeper::choose falls back to the standby after 6 s of silence, and keeps to it for 128 ticks, even for the time after the host has come back.

**Fix** Silence alone is no longer a reason to use a standby.

**Test** `ticks/brief_outage_saves_the_standby_ticks`.
