# A run that never changes "got worse", because the budget narrowed its windows

**Found by** An independent test of the answers.

**How it showed** 3 of 3 budgets gave a change near the last block.

**Cause** Wider windows hide more of the imbalance that moves, and windows of all widths were compared.

**Fix** A change must be more than the widths can explain. Comparing only one width was tried first, and
[missed plain changes](change_judged_by_one_window_width.md).

**Test** `tests/bugs/report/change_invented_by_budget.py`.
