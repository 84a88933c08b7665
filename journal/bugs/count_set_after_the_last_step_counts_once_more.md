# With summed steps, a count that was set after the last step counted once more

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** With `--sum-steps 4` and ten steps of 1,000 cells, the last window had an exact 3,000 for its two steps.

**Cause** The finish ends the sum that is left over. It took that for a further step, in which the count had been set.

**Fix** The recorder notes whether a region was begun since the last step, and not since the last sum. Only then does such a count go into the sum.

**Test** `tests/bugs/counts/count_set_after_the_last_step_counts_once_more.py`, which failed before.
