# The imbalance might have cost nothing, above a finding that surely saved 12%

**Found by** An independent test of [the fixes to the estimates](estimates_that_miss.md).

**How it showed** With one heavy rank and a collective whose time varies, the headline's range began at 0 ns.

**Cause** A light rank's shortest wait was taken for a slow transfer that it might have, though it waits for the heavy rank.

**Fix** Only what passes the heaviest rank's work counts. In ticks, where much idling lowered the range too, it keeps what the busiest rank has more in all.

**Test** `tests/bugs/report/imbalance_may_cost_nothing_beside_a_sure_saving.py` and `report/ticks_imbalance_may_cost_nothing.py`, which fail without the fix.
