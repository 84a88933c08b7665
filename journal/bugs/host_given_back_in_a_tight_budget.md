# With small rings and a tight budget, giving back a host stops all saving

**Found by.** An independent check of promises under faults.

**How it showed.** The root spun at 100% of a core, and the run never ended.

**Cause.** A regression of the rule that no schedule changes over the rows that a stopped agent has left. A block that
was too narrow for the budget asked for longer ticks, got none, and was tried again for ever.

**Fix.** While such rows are unsaved, a block cannot count on longer ticks, and is saved as it is.

**Test.** `tests/bugs/ends/host_given_back_in_a_tight_budget.py`, which fails without the fix.
