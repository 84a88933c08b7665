# In ticks, stalls of several ranks in turn are called moving load

**Found by** reading [an earlier fix](stalls_of_one_rank_blamed_on_all.md).

**How it showed** Five of 16 ranks in a ring stalled once each for 400 ms. The report names sound ranks as heavy, and advises rebalancing. With steps it finds the stalls.

**Cause** A delay passes to the neighbours, whose ticks then look uneven too. It is traced back only if one rank is the source of all.

**Fix** It is open, and nothing was tried. Each stored stall could be followed through the partners.

**Test** `tests/bugs/report/stalls_among_neighbours_in_ticks_are_moving_load.py`, which is expected to fail.
