# With 25% noise, single steps do not stay within 2% in 1 GB

**Found by.** The measurements of the budget, and then an independent test of values.

**How it showed.** At 32,768 ranks and 40 regions with 25% noise, on the pace of 1 GB in twelve hours, a step's work
was off by up to 25% of its maximum, and its waits by 52%.

**Cause.** The values hold more information than the budget has bits.

**Still open.** No fix is possible. The budget is 23,148 bytes a step, or 5.65 bits for each rank and step. A code
that keeps an independent value X within d needs at least h(X) - log2(2d) bits for it, whatever else the decoder
knows. For a lognormal value with the median m and 25% noise, h is log2(0.25 m sqrt(2 pi e)). Here d is 2% of the
step's maximum, 8.0 ms on average. Over the values for which that bound is positive, the script's timings need 7.1
bits a rank for work and 13.6 for waits, with every rank's load given for free and no lists: 3.7 GB. So the budget
widens windows, each of which keeps its 2% and its exact lists. `windows`, `error_ns`, Python's `errors()` and the
viewer mark the single steps as estimates.

**Test.** `tests/bugs/budget/steps_lose_their_bound.py`
checks that each widened window keeps its 2%, and that each single step is within the error that is stated for it. `test_readers_agree.py`
holds every reader's stated error to the truth on each rung.
