# A launch with a late rank is given up

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** Rank 0 of a step had ended, and rank 1 had yet to start, when 16 other launches began. The step got
no saved step in four runs of five with `--ports`, and in three of six without. So did one whose rank came 320 s late, beside
one other launch. Release 1.4.0 saves all 20.

**Cause** `Coordinator::has_failed_to_start` takes any later launch for proof that the earlier one is over.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/launch_with_a_late_rank_is_given_up.py`, which is expected to fail.
