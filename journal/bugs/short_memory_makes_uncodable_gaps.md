# An aggregator that was short of memory made sound steps gaps

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** Up to 75 steps were `uncodable`, beside two aggregators that could have coded them.

**Cause** A failed allocation counted as bad data, and was tried again in the same place.

**Fix** The aggregator tells the root, which takes its nodes away for 30 s and gives no step up. Only if no step is saved for as
long as the deadline are the rows taken for the cause. To exit was rejected: a lone aggregator can often code a block step by
step.

**Test** `failover/short_memory_makes_uncodable_gaps`.
