# Empty rank gets a wild speed

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** Ranks without cells had speeds from 0 to 42 on equal hardware.

**Cause** The speed was the expected time over the decoded time, and for such a rank both are only the codec's error.

**Fix** A rank with under 5% of the mean work has no speed. Where the error is over a quarter of either time, the speed is the bound that is nearest to 1, if there is one. Ranks without a speed are listed in `unmeasured`. They have 1 in `speeds` and not null, since programs divide that array by its sum.

**Test** `tests/bugs/counts/empty_rank_gets_a_wild_speed.py`.
