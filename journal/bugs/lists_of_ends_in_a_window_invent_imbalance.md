# The viewer and Python invent an imbalance where ranks end inside a widened window

**Found by** Reading the fix for [the report](report_of_ends_in_a_window_invents_imbalance.md).

**How it showed** Six of eight equal ranks finish inside a window, and its later steps are four times as long. Python gave that window a balance of 0.72.

**Cause** Only the report weighed the ranks that ran by time. The other readers weighed them by steps.

**Fix** The rule moved into `query::ranks_in_mean`, which all readers use. It holds only if ranks wait for each other, which the report had assumed of any
run with a wait. Now ranks that ran equally many steps must also have equal totals. If not, the steps are taken to be alike.

**Test** `tests/bugs/finished_ranks/lists_of_ends_in_a_window_invent_imbalance.py`.
