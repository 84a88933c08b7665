# A light rank is named because it completes a pattern

**Found by** reading [an earlier fix](finish_leaves_half_heavy.md).

**How it showed** Every fourth of 256 ranks took 6% longer under noise of 10%, but for rank 32. Four reports of six named it too. Its mean over the 100 steps lies six standard errors below the heavy ranks'.

**Cause** Sets of over 16 ranks are not checked rank by rank.

**Fix** Each rank of a larger set is tested too. It goes if it is nearer to the quick peers than to the set, within the noise of those peers, and further below the set than the set's own scatter explains. So a set that is heavy by degrees keeps its lighter ranks.

**Test** `tests/bugs/report/light_rank_completes_a_pattern.py`, which failed before.
