# Over budget, the worst stall was lost if it lasted

**Found by** an independent test, by a model.

**How it showed** A rank that took twice as long for 20 steps was listed in none of 48 runs over budget.

**Cause and fix** See [facts in the readers](../facts-in-readers.md#the-worst-stall).

**Test** `tests/bugs/budget/worst_stall_is_lost_over_budget.py`, which fails without the fix.
