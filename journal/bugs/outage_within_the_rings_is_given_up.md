# One agent's outage that the rings outlast makes a gap

**Found by** an independent test of the core, by a model.

**How it showed** An agent was paused for about 3,800 steps, with rings of 4,096. 192 steps became a `missing` gap. A
pause of both agents cost nothing.

**Cause** `Patience::overdue_end` (`src/tree/root/patience.cc`) gives up a silent host's rows once the others are seven
eighths of a ring past the saved steps. That can save no later step, since the silent host's ring fills just as soon and
nobody frees it. So a longer outage loses the whole ring's worth of steps too, besides those that did not fit.

**Fix** Full rings are [no longer a reason](../full-rings.md) to give rows up.

**Test** `tests/bugs/failover/outage_within_the_rings_is_given_up.py`; `Outage.OfOneAgentWithinTheRingsCostsNothing`.
