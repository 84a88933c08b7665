# A stop of all ranks counts as work in the headline

**Found by** reading [an earlier fix](suspension_is_taken_from_the_imbalance.md).

**How it showed** A job was suspended for 3 s of 17.5. The finding tells of that, but the headline has 75% of work and nothing `held`.

**Cause** Time is moved to `held` only as far as other ranks were spared.

**Fix** It is open. The stopped time could be taken from the part that holds it, but the oracle requires the headline's work to be all the time in work regions, a stop included, and the manual calls that figure exact. So the fix needs a new rule in both.

**Test** `tests/bugs/report/stop_of_all_counts_as_work.py`, which is expected to fail.
