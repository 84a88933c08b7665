# A hang was never saved where the budget asks for wide blocks

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** 700 steps waited in the rings for as long as the program hung.

**Cause** A hang could close only a block that already had the steps which the budget wanted.

**Fix** It closes any, and borrows as SIGTERM does. But a program whose steps take over 6 s would then spend all on short blocks.
So while such a loan is open, a stall counts only at twice the length of the longest that has ended.

**Test** `budget/hang_unsaved_in_tight_budget`; `BlockClockTest.AHangClosesAWideBlockButLongStepsDoNotWhileThatIsOwed`.
`WidensAsFarAsHalfARingAndWaitsForThat` had required the bug, and now has steps that go on.
