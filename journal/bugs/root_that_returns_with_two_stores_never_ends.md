# A root that returns with two stores may never end a run that lost a host

**Found by** An independent test of the fixes to the tree, by a model.

**How it shows** A run that was started by hand has a deadline of 40 s. One host's agent is killed 2 s before the end, and the other hosts are given back. While the root waits, it is killed with two stores, and all three start again 14 s later. The run stayed open in 8 of 12 tries, and in 2 of 3 with release 1.4.0. Nothing was lost.

**Cause** It was not traced. It is what [an earlier fix](returning_aggregator_leaves_the_run_open.md) leaves, and showed where the same aggregator was elected again.

**Fix** It is open, and nothing was built. `laggard close` ends such a run.

**Test** None yet, since no short script repeats it.
