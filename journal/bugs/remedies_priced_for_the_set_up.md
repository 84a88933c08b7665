# A set-up of many quick steps took the advice to rebalance away

**Found by** An independent test of [the fixes to the estimates](estimates_that_miss.md).

**How it showed** Advice that was worth a third of the run vanished behind 600 set-up steps that took 2% of it.

**Cause** To keep a long set-up from getting the remedies, they had gone to the part with the most steps.

**Fix** They go to the part whose steps times its imbalance is largest. Its length in place of that still lost the advice behind a long, balanced spin-up.

**Test** `tests/bugs/report/remedies_priced_for_the_set_up.py` and `remedies_priced_for_a_long_spin_up.py`, which fail without the fix.
