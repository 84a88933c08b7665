# In ticks, regions of over 6 s spent a tight budget early

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With no fault, up to 14% of the ticks were `budget` gaps.

**Cause** Each long region was a hang, whose block may not widen, and borrows.

**Fix** While the budget's pace has no block to spare, a quiet counts as a hang only at twice the length of the longest that has
ended.

That left the last 20 ticks a gap in two runs of four, under load. The pace kept only half of what was left for the last block,
so each small block took from it, and a hang could borrow it all. Now it keeps 1 KiB, or as much as the coarsest record has
taken, within the plan's 90%. A hang that does not fit beside that waits in the rings. If the job is then killed, its steps are
the last block.

**Test** `budget/long_regions_burn_budget`; `ScheduleChooserTest.LongRegionsAreNoHangsWhileTheLastOneIsOwedFor`,
`BlockClockTest.AHangWaitsIfTheBudgetSaysSoButAFlushDoesNot`,
`Pace.LeavesTheLastBlockWhatTheCoarsestHaveTakenWithinThePlansShare`.
