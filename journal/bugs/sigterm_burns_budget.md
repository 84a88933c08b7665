# One SIGTERM spent the budget on tiny blocks

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With ranks of different speeds, 140 of 240 steps became `budget` gaps after an aggregator was stopped.

**Cause** The stopping role asked for a flush through the fastest rank's count. Until the slowest got there, every whole step was
a block.

**Fix** A request holds for 1.8 s, in which every agent has spoken, and longer only while ranks are silent or a backlog lasts. It
then shrinks to the steps that are whole.

**Test** `budget/sigterm_burns_budget`; `BlockClockTest.FlushesWhatIsWholeWithinABeatAndDoesNotChaseTheFastestRank`.
