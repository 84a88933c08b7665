# `stragglers --regions` misses a stall that is part of a lag in several regions

**Found by.** An independent test of the fixes to the answers and the readers.

**How it showed.** It said "No stragglers" of a region in which a rank took eight times as long.

**Cause.** [The fix for erased lags](straggler_erased.md) replaced a lag's parts by one stall, and the reader
dropped repeats before it selected regions.

**Fix.** Parts that stand out alone are stored too, and regions are selected before repeats are dropped.

**Test.** `tests/bugs/report/joint_lag_vanishes_from_its_regions.py`.
