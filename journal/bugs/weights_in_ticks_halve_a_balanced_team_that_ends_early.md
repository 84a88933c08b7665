# In ticks, ranks that meet in every pass get half the weight if they finish early and the load is even

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** Four ranks do the same work and meet at a barrier in each pass. Two leave at half time. Their weights are 667 against 1,333, so a partitioner unbalances an even job. Before, and with marked steps, all have 1,000.

**Cause** `ran_apart` takes waits of under 5% for ranks that never meet, but a well-balanced job has as little. Whether they entered a wait throughout would tell the two apart.

**Fix** The amount of waiting no longer counts. Any wait in the later half of the ticks before the first end shows that ranks meet.

**Test** `tests/bugs/readers/weights_in_ticks_halve_a_balanced_team_that_ends_early.py`, which is expected to fail.
