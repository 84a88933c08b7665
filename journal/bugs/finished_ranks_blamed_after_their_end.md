# Finished ranks are blamed for another rank's later slowness

**Found by.** An independent test of the fixes to the readers.

**How it showed.** Ranks that ended after step 99 "took 50% longer" in steps 200-299, beside the one that did.

**Cause.** A regression of [the fix of the stand-ins](finished_ranks_are_called_overloaded.md). Their models were the
ranks that ended last, here one, and they copied its rises.

**Fix.** The models are among the half that lasts longest, and are followed only if they are lighter than the median.
A heavy rank therefore turns ordinary at its finish again, which in 2 of 300 drawn runs with 15% of noise gave a
[second, invented overload](heavy_ranks_finish_invents_an_overload.md).

**Test.** `tests/bugs/finished_ranks/finished_ranks_blamed_after_their_end.py`, which fails without the fix.
