# Added times of several regions share one limit

**Found by** Reading [an earlier fix](added_time_over_39_hours_is_ring_full.md).

**How it shows** One region gets 30 hours, and half a second later in that step another does. The second time is refused.

**Cause** What a step's earlier pieces have added is kept as one bound for all regions.

**Fix** It is open, and nothing was built. A bound for each region would make a call touch more memory.

**Test** `tests/bugs/ticks/added_times_of_several_regions_share_a_limit.py`, which is expected to fail.
