# A second SIGTERM with a lower mark saved nothing

**Found by** an independent test of the fixes to the tree.

**How it showed** 10 of 33 whole steps were saved.

**Cause** The first fix of [sigterm_burns_budget](sigterm_burns_budget.md) knew a request only by its mark.

**Fix** Each request carries its time.

**Test** `ends/second_sigterm_saves_nothing`; `BlockClockTest.FlushesAgainForALaterRequestWithALowerMark`.
