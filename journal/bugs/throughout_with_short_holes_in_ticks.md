# In ticks, a rank is slow "throughout" despite lulls of under half a second

**Found by** An independent test of the clients.

**How it showed** A rank that was no slower in 12 steps of every 40 got that word in 12 of 18 runs.

**Cause** A lull counts only from half a second on.

**Still open** The trace does not show where a step ends. A short lull with a dozen waits is just as well the solver within one step, in which case the word is true.
No fix was built.

**Test** `tests/bugs/report/throughout_with_short_holes_in_ticks.py`, which is expected to fail.
