# A drained host was waited for again, if the next step was slow to come

**Found by** an independent test of the fixes to the tree.

**How it showed** With steps of 4 s, a finished host was given back, and one failover made the rest of the run a gap.

**Cause** Two fixes undid each other. The agent asked for the step after its ranks' last, which saves their departure, and 1.8 s
later the root shrank that request to the whole steps.

**Fix** If any rank has ended, the request keeps one more step. A failover between the agent's exit and the end of that step still
forgets the departure.

**Test** `core/drained_host_is_waited_for`; `BlockClockTest.AFlushWaitsForTheStepThatSavesADeparture`.
