# In ticks, the advised interval of rebalancing was a random part of the one that was priced

**Found by** An independent test of the clients.

**How it showed** It read "every 357 ms" where 1.6 s was priced. Periods of findings were shortened likewise.

**Cause** Ticks were turned into time by the length of the last, which the run's end cuts short.

**Fix** They go by the mean of the whole ticks in the steps that are spoken of.

**Test** `tests/bugs/report/rebalancing_interval_goes_by_the_last_tick.py`.
