# The viewer's panel counts peers that finish inside a widened window

**Found by.** An independent test of the fixes to the answers and the readers.

**How it showed.** An ordinary rank's peers had 11% too little time.

**Cause.** [The fix for finished ranks](python_summary_counts_finished_ranks.md) divided a window's sums by those that
ran in its first step.

**Fix.** The panel divides by the ranks that ran in the window's average step.
The report and Python [followed](wide_window_counts_finished_ranks.md).

**Test.** `tests/bugs/viewer/viewer_peers_finish_in_wide_window.py`.
