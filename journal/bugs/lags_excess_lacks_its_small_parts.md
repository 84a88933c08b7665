# A lag through several regions is listed with only one part

**Found by** reading [an earlier fix](lag_hides_its_parts.md).

**How it showed** A rank took twice as long in one region and 60% longer in four others. `stragglers` listed 100 ms of the 340. With 300 ms in the first region it lists all five parts.

**Cause** The script was wrong. It took `ns - usual_ns`, which the manual gives as one region's part. `excess_ns` and the table had 337 ms all along.

**Fix** The script reads `excess_ns`. The product is unchanged.

**Test** `tests/bugs/report/lags_excess_lacks_its_small_parts.py`.
