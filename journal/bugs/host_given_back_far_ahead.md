# A finished host that was given back far ahead took its last steps with it

**Found by** following a lead of an independent test of the core.

**How it showed** Another host's agent was paused for 15 s. Saving then stopped for good at step 264 of 1,000.

**Cause** A leaf took only two blocks past the saved steps. In ticks, the longer ones that the stopping host needed waited for the silent one.

**Fix** An aggregator keeps up to 128 MB of rows past the credit, for ended processes whose agent is stopping. Ticks lengthen at once for such an agent.
Rows beyond that room still need their agent to return.

**Test** `ends/host_given_back_far_ahead`, which fails before the fix; `TileBufferTest.TakesAStoppingAgentsEndedRanksPastTheCreditWhileItHasRoom`;
`ScheduleChooserTest.LongerTicksWaitForASilentHostUnlessAStoppingOneNeedsThem`.
