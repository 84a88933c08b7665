# Ranks that have finished are called overloaded, or end another's overload

**Found by.** An independent test of the readers.

**How it showed.** Six ranks "took 100% longer" a hundred steps after their finish. In
`overload_ends_with_others_finish`, a lasting overload was dated up to the finish of two light ranks.

**Cause.** In the report's sample a finished rank took the median of its running peers. Where most of those are heavy,
it turned heavy at its finish.

**Fix.** Ranks that left before the analysed steps are in no group. One that finishes within them follows the ranks
that had its load before and the least load since. A first version took the lighter of that and the median in each
step, which under 15% of noise made the stand-ins too light and invented an overload. Of 300 drawn runs, 22 named a
finished rank before, and none of 500 does now.

**Test.** `tests/bugs/finished_ranks/finished_ranks_are_called_overloaded.py` and `overload_ends_with_others_finish.py`, which
fail without the fix.
