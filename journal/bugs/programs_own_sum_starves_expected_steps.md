# A program that summed its own steps left most of the budget unspent

**Found by** A reading of [the fix for `--sum-steps`](sum_steps_starves_expected_steps.md), by a model.

**How it showed** With `sum_steps` set in the program and a true `--expected-steps`, windows were widened in a budget twice as large as needed.

**Cause** Only `run` divided the expected steps, and only by the sum that it knew.

**Fix** The ring holds the factor that its environment does not name. The root multiplies by it the steps that the budget's pace goes by.
Dividing the header's expected steps failed, since the header is saved before the root hears of any ring.
Leaving all of the division to the root would have undone the earlier fix for programs with the static recorder of 1.4.0.
Steps that `close` saves from kept rows do not advance the pace of such a run.

**Test** `tests/bugs/budget/programs_own_sum_starves_expected_steps.py`.
