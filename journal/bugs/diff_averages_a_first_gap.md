# `diff` prices a first gap at the average, though the clock knows its length

**Found by.** An independent test of the readers.

**How it showed.** A trace whose first block was damaged was 66% faster than its sound copy.

**Cause.** Only gaps between the compared rows were timed.

**Fix.** Every gap whose length the trace knows is, at either end of the steps too.

**Test.** `tests/bugs/diff/diff_averages_a_first_gap.py`, which fails without the fix.
