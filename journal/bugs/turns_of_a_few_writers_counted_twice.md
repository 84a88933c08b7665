# Output in turn was also a slowdown in the barrier

**Found by** An independent test of [the fixes to the estimates](estimates_that_miss.md).

**How it showed** Writing that took 16 s had savings of 24 s. Release 1.2 does the same if all ranks write.

**Cause** The turns left their waiting unexplained, so the search for slowdowns found it again.

**Fix** The turns take that waiting.

**Test** `tests/bugs/report/turns_of_a_few_writers_counted_twice.py`, which fails without the fix.
