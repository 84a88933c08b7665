# A root that loses packets stays the root until the rings overflow

**Found by** an independent test, by a model.

**How it showed** A root whose host lost 20% of its packets called sound aggregators absent, and steps were lost in 9 runs of 18.

**Cause** It answered the stores often enough to keep its lease.

**Fix** See [slow links](../slow-links.md).

**Test** `failover/lossy_root_loses_steps`, and `tests/sim/slow_links_test.cc`.
