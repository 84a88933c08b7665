# In averaged ticks, a share of the time could be far too high

**Found by** An independent test of the clients.

**How it showed** Ranks "spent 85% of the time" where they spent 62%.

**Cause** The mean of several ticks' values was divided by the length of the middle one.

**Fix** It is divided by their mean length.

**Test** `tests/bugs/report/short_tick_inflates_an_averaged_share.py`, which failed before.
