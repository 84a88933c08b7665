# An outage past the deadline wrote a record each second

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** They spent the budget, so all steps after the host's return were a gap.

**Cause** Each step that passed the deadline was given up at once.

**Fix** The first is. Each further part is as long as the gap so far, up to a full block. So a step may be marked up to a block
later, and is saved if its rows come meanwhile.

**Test** `budget/gap_records_burn_budget`; `BlockClockTest.WritesALongOutageInFewRecords`.
