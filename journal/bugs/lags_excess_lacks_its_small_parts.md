# A lag through several regions is listed with only one part

**Found by** reading [an earlier fix](lag_hides_its_parts.md).

**How it showed** A rank took twice as long in one region and 60% longer in four others. `stragglers` listed 100 ms of the 340. With 300 ms in the first region it lists all five parts.

**Cause** Not traced to the end. The rank's total work rose by less than 1.7 times, and so did the other parts.

**Fix** It is open, and nothing was tried. The excess could come from the rank's total work in that step.

**Test** `tests/bugs/report/lags_excess_lacks_its_small_parts.py`, which is expected to fail.
