# One broken link stops saving

**Found by** an independent test of the core, by a model.

**How it showed** One broken link, from a host with ranks to a host with many aggregators, stops all saving for as long as it lasts. An aggregator on another host, which everyone can reach, never gets the work, and the rings overflow into gaps.

**Cause** The root benched one aggregator at a time for 30 s, and gave its tile to the next of the same host. The first was back before the last had been tried.

**Fix** A broken link takes the work from all aggregators of that host, if the others can hold the tiles. The cost is that one false accusation moves all of a host's tiles for 30 s. While the link stays broken, the host is tried again twice a minute, which delays saving by some seconds each time.

**Test** `failover/one_broken_link_stops_saving`; `Failover.TakesATileOffAHostOfManyAggregatorsThatOneAgentCannotReach`.
