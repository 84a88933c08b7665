# A stop of all ranks counts as work in the headline

**Found by** reading [an earlier fix](suspension_is_taken_from_the_imbalance.md).

**How it showed** A job was suspended for 3 s of 17.5. The finding tells of that, but the headline has 75% of work and nothing `held`.

**Cause** Time is moved to `held` only as far as other ranks were spared.

**Fix** A stopped rank's time in work regions, beyond the time for which it could run at all, moves from `work` to `held`. That holds for a stop of one rank too. The part's `most_ns` keeps the exact time in work regions.
The job now has 58% of work and 17% `held`. The oracle takes the planted stop from the work in the same way.

**Test** `tests/bugs/report/stop_of_all_counts_as_work.py`.
