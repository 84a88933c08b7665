# `diff` calls the same program slower if one run summed four steps and the other ten

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** With `--steps 2-15`, B is 150% slower. Sums of two against three show it too. Four against eight is rightly unknown.

**Cause** `sum_steps_differently` asks that one stride be a multiple of the other. Its other test, that the work is near the strides' ratio, would do for any ratio far from 1.

**Fix** Any ratio of the strides from 1.2 on counts, if the work is twice as near to it as to none.

**Test** `tests/bugs/diff/diff_takes_sums_of_ten_for_slower_sums_of_four.py`, which failed before.
