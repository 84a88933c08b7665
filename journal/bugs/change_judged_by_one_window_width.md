# Over budget, a plain spell was told as "It got better", or missed

**Found by** An independent test of the day's fixes to the answers.

**How it showed** 5 of 6 runs with windows of 6 to 13 steps.

**Cause** [The first fix](change_invented_by_budget.md) kept only windows of the most usual width, which may be a small part of the run.

**Fix** All windows count. If those of the worse part are narrower, the change must be greater by the ratio of the widths.

**Test** `tests/bugs/report/change_judged_by_one_window_width.py`.
