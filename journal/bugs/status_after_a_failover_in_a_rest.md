# After a failover in a rest, status called healthy ranks silent

**Found by** the simulation.

**How it showed** The ranks of a paused leaf were silent in a fresh answer, until their long beat.

**Cause** A resting agent heard only from its leaf.

**Fix** Every aggregator that an agent has ever asked for a plan tells it of a failover. That costs nothing while all is well. If
those have failed too, the answer does not count as fresh until the long beat has passed.

**Test** `Rest.GivesNoStatusAsFreshUntilANewRootHasHeardTheRanks`, which no longer allows any silent rank.
