# Death in a tight budget loses the steps before it

**Found by** an independent test of the operator's tools, by a model.

**How it showed** In a tight budget, one rank's death turns the hundreds of steps before it into a `budget` gap.

**Cause** The steps before and after a death were two windows of one record. If both did not fit, both became a gap.

**Fix** Each window is then tried by itself, the earliest first. That alone left four of the five budgets with their gaps: the shorter block had lost the last block's right to all that is left, and earlier parts of the last moments had taken its room. It now keeps that right, and such a part takes at most a third. The script then still failed once under load. The pace leaves room by the coarsest blocks so far, so the first of them could leave less than it took itself. A block of one window that could be wider now takes under half of what is left.

**Test** `budget/death_in_a_tight_budget_loses_the_steps_before_it`.
