# Ranks that finish inside a window without lists invent imbalance

**Found by.** Reading what [the fix of the viewer's panel](viewer_peers_finish_in_wide_window.md) had left, and an independent test of the readers.

**How it showed.** Half of 1,024 even ranks finished early in a widened window, and the report and Python gave 17% of
imbalance.

**Cause.** Six places divided a window's sums by the ranks that ran in its first step.

**Fix.** All take the divisor from `ranks_in_mean`: the ranks that ran in the window's average step. That alone can
put a mean above its maximum, where those that left did most of the work, so it is raised as far as that needs. The
report's account multiplies by the same number, and so stays exact.

**Test.** `tests/bugs/finished_ranks/wide_window_counts_finished_ranks.py` and `finish_inside_a_wide_window_is_imbalance.py`, which fail without the fix.
