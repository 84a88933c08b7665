# In ticks, stalls of several ranks in turn are called moving load

**Found by** reading [an earlier fix](stalls_of_one_rank_blamed_on_all.md).

**How it showed** Five of 16 ranks in a ring stalled once each for 400 ms. The report names sound ranks as heavy, and advises rebalancing. With steps it finds the stalls.

**Cause** A delay passes to the neighbours, whose ticks then look uneven too. It is traced back only if one rank is the source of all.

**Fix** The uneven ticks are cut into stretches with calm between them. If one rank in each worked two ticks more than the middle one, and no other half as much, those ranks stalled. The stretches must have half of the imbalance and under half of the run: without the second test, a slow front was taken for stalls.

**Test** `tests/bugs/report/stalls_among_neighbours_in_ticks_are_moving_load.py`, which failed before.
