# "At the same cost each" was said of costs that differ

**Found by** An independent test of the product from outside, by a model.

**How it showed** Ranks that took 0.83 us for each cell were said to take the same 1.50 us as the others. A cell added 0.50 us.

**Cause** The sentence gave the others' time over their units, though only the fitted slope had been tested.

**Fix** If the two costs differ by over 12%, it says what "each further one took". Beside ranks that may have no units at all, it gives no ratio.

**Test** `tests/bugs/report/same_cost_each_is_not_the_same.py`, and `test_ranks_with_nothing_give_no_ratio`.
