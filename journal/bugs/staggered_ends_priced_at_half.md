# Ranks that finish at different times were priced at half

**Found by** An independent test of the day's fixes to the answers.

**How it showed** Dealing out was said to save half of what it does, with no range.

**Cause** Only the idle time after one of the ends was counted.

**Fix** All idle time after an end is, and the ranks ran on for "up to" that long.

**Test** `tests/bugs/finished_ranks/staggered_ends_priced_at_half.py`.
