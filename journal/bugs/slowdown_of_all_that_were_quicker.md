# "All processes took longer" was said of steps in which a quarter were quicker

**Found by** An independent test of the answers.

**How it showed** Unequal sets were heavy in turn.

**Cause** The search saw values from which one set had been taken, and the gate checked only the mean.

**Fix** The gate needs nine in ten ranks to be slower on the untouched values.

**Test** `tests/bugs/report/slowdown_of_all_that_were_quicker.py`.
