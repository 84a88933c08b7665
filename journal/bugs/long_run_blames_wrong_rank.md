# In a long run of few ranks, one rank got the stalls of all the others

**Found by** An independent test of the answers.

**How it showed** Three ranks stalled once each, and one was blamed for all three.

**Cause** A step counted as like its stand-in if the rank was anywhere among its ten slowest, which is always so among few ranks.

**Fix** The list must allow the rank a third of the excess that it has in the stand-in. See also
[report_samples_miss_who_is_slow](report_samples_miss_who_is_slow.md).

**Test** `tests/bugs/report/long_run_blames_wrong_rank.py`.
