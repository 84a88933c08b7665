# In ticks, growth until a long regrid was only uneven steps

**Found by** A test of the fix for [checkpoints](checkpoints_in_ticks_are_told_as_growth.md), which had caused it.

**How it showed** Load that climbed evenly for 15 steps before each regrid of 0.3 s got no period and no advice.

**Cause** The test for one jump in each period counted the regrid's own ticks, which have no imbalance.

**Fix** It leaves them out, as the fit does.

**Test** `tests/bugs/report/long_regrids_hide_the_growth_in_ticks.py`, which failed before.
