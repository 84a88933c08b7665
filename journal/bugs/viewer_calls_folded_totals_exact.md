# The viewer calls the totals of a partly folded region exact

**Found by.** An independent test of the fixes to the answers and the readers.

**How it showed.** The timeline and the list of imbalance gave half of a region's time, as exact.

**Cause.** [The fix for folded regions](folded_region_reads_as_exact_zero.md) did not reach those two.

**Fix.** They are marked as estimates wherever a block may have folded the region.

**Test.** `tests/bugs/viewer/viewer_calls_folded_totals_exact.py`.
