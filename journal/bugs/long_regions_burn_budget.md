# In ticks, regions of over 6 s spent a tight budget early

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With no fault, up to 14% of the ticks were `budget` gaps.

**Cause** Each long region was a hang, whose block may not widen, and borrows.

**Fix** While the budget's pace has no block to spare, a quiet counts as a hang only at twice the length of the longest that has
ended.
At first that held only once the pace was passed, and a last such block still took the room of the run's end.
So did ordinary blocks, in two runs of three: a tenth of such a budget holds no block. The pace now leaves 1 KiB for the last.

**Still open** in part. Eight runs of eight then passed, but a later one still had its last 22 ticks of 801 as a gap. A record is a sixth of
that budget, so whether the last one fits depends on where the blocks fall.

**Test** `core/long_regions_burn_budget`; `ScheduleChooserTest.LongRegionsAreNoHangsWhileTheLastOneIsOwedFor`.
