# A stall that falls back just before its rank finishes is not listed

**Found by.** An independent test of the fixes to the readers.

**How it showed.** An eightfold stall of five steps, with one ordinary step after it, had gone from the list.

**Cause.** A regression of [the filter for finished ranks](early_finisher_is_the_worst_straggler.md), which was off by
one, and allowed for a widened window even where the steps are exact.

**Fix.** One ordinary step before the finish is enough. Only decoded spells must end before the rank's last window.

**Test.** `tests/bugs/finished_ranks/stall_before_a_finish_unlisted.py`, which fails without the fix.
