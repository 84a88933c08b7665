# A fallback that begins with a gap is tried for ever

**Found by** an independent test of the fixes to the core, by a model, in one trial.

**How it showed** With small rings and a host gone, the root changed between steps and ticks every 6 s, and the run never ended.

**Cause** By the log and by reading: the next step of the fallback was not whole, so the run returned to ticks, with the same fallback. Each change began the wait for the silent host anew.

**Fix** The return to ticks after a fallback has none.

**Test** `BlockClock.FallsBackOnlyOnceToStepsThatProveNotToBeWhole`. The trial itself was not repeated.
