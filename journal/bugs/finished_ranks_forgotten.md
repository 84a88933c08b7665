# Finished ranks were waited for again after a failover

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** A host whose ranks had finished was given back. After the next failover, the rest of the run was a gap that
blamed those ranks.

**Cause** Only a leaf knew that a rank had ended, and leaves start afresh with each move or change of schedule.

**Fix** Each block's ledger lists all ranks that have ended, by tile, with their part of the launch's digest. While any rank is
silent, the root's heartbeats carry that list. The plan does not, since it is in every message. An agent that is stopping asks for
the step after its ended ranks' last, which saves their departure. It costs about 20 bytes a record for each such tile. The list
stops growing at a 4,096th of the budget, which takes ranks that end in no order and a budget of a few kilobytes a rank.

**Test** `ends/finished_ranks_forgotten`; `TileBufferTest.AFreshLeafLearnsFromTheLedgerWhoHasFinished`.
