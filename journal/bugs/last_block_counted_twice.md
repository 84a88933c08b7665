# The last block of steps was saved again as empty ticks

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With no fault, a program that wrote output for 5 s after its last step had a run of 17 s saved as one of 29 s.

**Cause** The first tick began where the rings' oldest time did, by a report from before they had freed the block just saved.

**Fix** Each report says how far its agent had freed. A change to ticks waits for reports that are level with the ledger, and the
run cannot end meanwhile. For silent ranks the ledger's own clock is the bound. That clock alone would have been wrong by as much
as ranks start apart. It costs up to a beat (1.28 s) before the first tick is cut, and no data.

**Test** `ends/last_block_counted_twice`; `ScheduleChooserTest.TicksWaitToHearWhereTheSettledStepsEnd`; every timed seed of the
simulation now compares the trace's length with the run's.
