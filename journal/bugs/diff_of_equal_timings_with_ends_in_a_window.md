# `diff` of equal timings with ends in a window

**Found by** An independent test of the readers, by a model.

**How it showed** One file at two budgets was "faster", 2,144 s against 2,959 s, and that was called exact.

**Cause** Without a clock, a widened window's length was its sum over the mean number of ranks that ran. That holds only if its steps are alike.

**Fix** Such a window has the length of the ranks that stay longest, which gave 2,958 s. Ranks that do not wait for each other would make the old figure the right one, so the total is not exact, and a change within the distance of the two is `unknown`.

**Test** `tests/bugs/diff/diff_of_equal_timings_with_ends_in_a_window.py`.
