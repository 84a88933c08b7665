# A group that finishes inside a widened window is given more time than any of its ranks had

**Found by.** An independent test of the readers.

**How it showed.** Eight ranks of 735 ms each finished 73 steps into a window of 128. The viewer gave their average rank 1,288 ms, and `report --group` a mean equal to the maximum.

**Cause.** A window's sum was divided by the ranks that ran in its average step. Where all of them leave, that spreads their time over steps in which none ran.

**Fix.** That average is over the steps in which any of them ran, in the one function that all readers ask. The panel counts a rank's peers with it too, and no longer as all less its own.

**Test.** `tests/bugs/finished_ranks/group_that_finishes_in_a_wide_window.py`.
