# A run that never changes "got worse", because the budget narrowed its windows

**Found by** An independent test of the answers.

**How it showed** 3 of 3 budgets gave a change near the last block.

**Cause** Wider windows hide more of the imbalance that moves, and windows of all widths were compared.

**Fix** Only those of the width that holds most steps are compared, and the sentence says so, also when it finds no change.

**Test** `tests/bugs/answers/change_invented_by_budget.py`.
