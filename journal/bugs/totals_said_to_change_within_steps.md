# The imbalance in a trace of one step is said to change within a few steps

**Found by** Independent trials of release 1.3.

**Cause** Remedies were not priced for up to six steps, and all imbalance was then left as what none can save.

**Fix** Weights are priced for any number of steps, and so few make no claim about what changes.

**Test** `tests/bugs/report/totals_said_to_change_within_steps.py`.
