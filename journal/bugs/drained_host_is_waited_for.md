# A drained host was waited for again, if no further step came soon

**Found by** an independent test of the fixes to the tree.

**How it showed** With steps of 4 s, a finished host was given back, and one failover made the rest of the run a gap
(`drained_host_is_waited_for`). If the other ranks wrote output instead, the change to ticks did so with no failure
(`host_given_back_during_output`).

**Cause** A departure was saved only with the step after the rank's last. The agent asked for that step, but 1.8 s later the root
shrank the request to the whole ones.

**Fix** The ledger also lists the ranks whose last step is the block's last. If any rank has ended, a request keeps one more step.
A rank whose last step was saved before it finished [gets a record of its own](finished_after_its_last_save.md).

**Test** Both scripts; `TileBufferTest.TheBlockWithARanksLastStepAlreadySaysThatItHasFinished`,
`BlockClockTest.AFlushWaitsForTheStepThatSavesADeparture`.
