# A root that returns with two stores may never end a run that lost a host

**Found by** An independent test of the fixes to the tree, by a model.

**How it shows** A run that was started by hand has a deadline of 40 s. One host's agent is killed 2 s before the end, and the other hosts are given back. While the root waits, it is killed with two stores, and all three start again 14 s later. The run stayed open in 8 of 12 tries, and in 2 of 3 with release 1.4.0. Nothing was lost.

**Cause** It is what [an earlier fix](returning_aggregator_leaves_the_run_open.md) left. Only heartbeats said when a running rank was last heard, so a root that had restarted could not learn that.
If another aggregator had told it the run's clock before it won, it supposed that ranks had run until just then, and took the silence for an outage. So it takes a leaf on another aggregator, which is why runs of one tile never showed it.

**Fix** Each reply to a heartbeat carries that time back, and a root that has no word of its own takes it.

**Test** `Outage.OfTheRootAndTwoStoresLeavesNoRunOpenThatHasLostAHost`. Before the fix, 5 of its 12 runs stayed open.
