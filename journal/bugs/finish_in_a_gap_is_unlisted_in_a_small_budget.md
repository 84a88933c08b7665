# In a small budget, ranks that finished in a gap were never listed

**Found by** an independent test of the core.

**How it showed** 48 scattered ranks counted as running to the end.

**Cause** Blocks listed earlier departures only if the ledger had room for them, so as not to list them again and again.

**Fix** The ledger [counts the listed ranks that it lacks](finished_ranks_are_listed_twice.md), so a block lists them whenever there are more.

**Test** `ends/finish_in_a_gap_is_unlisted_in_a_small_budget`, which fails before the fix.
