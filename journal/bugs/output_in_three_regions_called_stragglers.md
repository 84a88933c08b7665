# Regular output that runs through three regions fills the list of stragglers

**Found by.** An independent test of the fixes to the answers and the readers.

**How it showed.** 17 of rank 0's 20 outputs were listed, and buried the one real stall.

**Cause.** [Joint lags](straggler_erased.md) are named after the part that stands out most. That changed from
one output to the next, so no region had a period.

**Fix.** Parts that all stand out alone are not joined.

**Test.** `tests/bugs/report/output_in_three_regions_called_stragglers.py`.
