# Steps of over 6 s spent a tight budget on blocks of one step

**Found by** an independent test of the fixes to the tree.

**How it showed** 3 of 8 steps were `budget` gaps.

**Cause** The guard in the fix of [hang_unsaved_in_tight_budget](hang_unsaved_in_tight_budget.md) acted only while wide blocks
were wanted, and each short block ended that.

**Fix** Stalls are always measured, and the guard acts whenever the pace has no block to spare.

**Test** `budget/long_steps_burn_budget`.
