# A stall of the stores at a job's end made a final gap

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** 40 of 400 steps were `missing`, though every role was in touch.

**Cause** The root counted the time of its own save as time in which no rows came. Agents had no credit for them.

**Fix** The time that a block takes does not count toward any patience with rows.

**Test** `failover/slow_save_at_the_end_drops_steps`; `BlockClockTest.DoesNotTakeItsOwnSlowSaveForLateRows`.
