# A rank that finished just before a change of schedule was never listed as finished

**Found by** an independent test of the fixes to the tree.

**How it showed** `report` took such ranks for idle ones, and called the others overloaded.

**Cause** A leaf lists a departure in the block that has its step. Under the new schedule, that step lay before the block.

**Fix** The root also lists each rank that is new to the ledger's list of departed ones, as gone from the block's first step.

**Test** `ends/finish_before_a_change_is_unlisted`.
