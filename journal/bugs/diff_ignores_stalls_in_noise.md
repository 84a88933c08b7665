# `diff` called equal runs different if steps stall at random

**Found by** An independent test of the answers.

**How it showed** 10 of 12 equal pairs differed.

**Cause** The standard error came from medians, which rare long steps do not move.

**Fix** Long steps add their own error, as far as both runs have them and in different steps. Those that only one run has are a change, and
those at the same steps are the program. At first their share was added to the other steps' allowance, which made `same` wider than three
standard errors. The two errors now make one.

**Test** `tests/bugs/diff/diff_ignores_stalls_in_noise.py`, and `Diff.LongStepsAreNotAddedToTheLeastAllowance`.
