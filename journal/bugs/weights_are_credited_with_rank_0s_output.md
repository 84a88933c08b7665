# Fixed weights were credited with rank 0's output

**Found by** An independent test of the product from outside, by a model.

**How it showed** They were promised 10 s, where no partition saves over 2.4 s.

**Cause** Weights moved the same share of every step's time from a heavy rank, and so of its output too.

**Fix** Where a finding is of periodic work that the peers lack, the likeliest figure leaves that work in place. The range still reaches the old figure, since times do not show whether such work goes with a rank's cells. Here it is 1.9 to 10.3 s.

**Test** `tests/bugs/report/weights_are_credited_with_rank_0s_output.py`.
