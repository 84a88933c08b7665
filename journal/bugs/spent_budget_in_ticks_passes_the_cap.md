# A run in ticks whose budget was spent could pass it by some bytes

**Found by** an independent test of the fixes to the tree.

**How it showed** A trace had 10,033 bytes of 10,000.

**Cause** The last two records repeated the whole ledger, which had outgrown the 256 bytes that are reserved for them. So did
the end that `close` writes.

**Fix** They keep only the fields that readers and a new root need.

**Test** `budget/spent_budget_in_ticks_passes_the_cap`; `Budget.TheReserveHoldsTheLastTwoRecordsOfAVeryLongRunInTicks`.
