# With two aggregators, a broken link from an agent was never reported

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** Saving stopped until the link healed.

**Cause** An agent accused its leaf only if it had heard someone in the last 750 ms, and its round of hellos took just longer than
that.

**Fix** The limit is a whole round of its contacts.

**Test** `failover/broken_link_never_reported`; `Failover.MovesATileThatOneAgentCannotReachThoughThereAreOnlyTwoAggregators`.
