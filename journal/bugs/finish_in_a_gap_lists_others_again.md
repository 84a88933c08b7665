# In a small budget, a rank that ends unheard has earlier ones listed again

**Found by** mending [finished_ranks_are_listed_twice](finished_ranks_are_listed_twice.md).

**How it showed** Release 1.2 subtracts those ranks twice. Later readers are right.

**Cause** The ledger has no room for many scattered ranks that have finished, and only counts them. If one more is then found to have ended
within a gap or just before a change to ticks, the root cannot tell which one that is.

**Why it stayed open** To list none [was worse](finish_in_a_gap_is_unlisted_in_a_small_budget.md), and a whole list in every record would spend the budget.

**Fix** Every ledger has the whole list, at a bit for each rank at most. See [lives](../lives.md).

**Test** `BlockJob.ListsEachOfScatteredRanksOnceInASmallBudget`.
