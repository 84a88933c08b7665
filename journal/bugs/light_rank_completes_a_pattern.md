# A light rank is named because it completes a pattern

**Found by** reading [an earlier fix](finish_leaves_half_heavy.md).

**How it showed** Every fourth of 256 ranks took 6% longer under noise of 10%, but for rank 32. Four reports of six named it too. Its mean over the 100 steps lies six standard errors below the heavy ranks'.

**Cause** Sets of over 16 ranks are not checked rank by rank.

**Fix** It is open, and nothing was tried. Each rank could be tested against its own noise.

**Test** `tests/bugs/report/light_rank_completes_a_pattern.py`, which is expected to fail.
