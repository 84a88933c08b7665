# A stopping aggregator saves nothing in a tight budget

**Found by** an independent test of the fixes to the tree, by a model.

**How it showed** In a budget of 5,000 bytes, a host was lost after 300 steps, and the aggregator got SIGTERM 3 s later. It saved no step, with 101 bytes used, 5 times of 5.
Release 1.4.0 saves 292 steps in 2,588 bytes.

**Cause** Since [an earlier fix](orderly_restarts_make_a_budget_gap.md), a block that a stopping role asks for is put off if it takes over 45% of what is left, because an agent would seal its rows.
Nobody seals for a stopping aggregator, or for a lost host.

**Fix** Only a block that agents alone ask for is held to 45%. One with rows of silent ranks is not put off either.

**Test** `tests/bugs/budget/stopping_aggregator_saves_nothing.py`.
