# One host's long outage also loses the steps that every ring held

**Found by** an independent test of the core, by a model.

**How it showed** One host was cut off for 16 minutes, and over 10,000 steps became a `missing` gap. An outage of the
stores of that length saved as many. With rings of 4,096 steps, a pause of one agent left about 125 of 8,675 steps, and
a pause of both agents left 4,220.

**Cause** `Patience::overdue_end` (`src/tree/root/patience.cc`) gives up the oldest steps to make room for the newest,
while the silent host's recorders keep the oldest and drop the newest. So no step of the outage is whole.

**Fix** Full rings are [no longer a reason](../full-rings.md) to give rows up.

**Test** `tests/bugs/failover/long_outage_loses_what_the_rings_held.py`; `Outage.OfOneAgentCostsOnlyWhatDidNotFitTheRings`.
