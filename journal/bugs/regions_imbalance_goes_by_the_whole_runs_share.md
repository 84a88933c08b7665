# The viewer's imbalance of a region goes by the whole run's share

**Found by** reading [an earlier fix](small_shares_of_many_hide_a_regions_imbalance.md).

**How it showed** Four servers had 4.8 s of imbalance in each half of a run. In the second, 508 other ranks spent 1 ms a step in that region. The viewer gives 7.5 and 2.1 s.

**Cause** It takes the workers' share of the region over the whole run, whatever steps it shows.

**Fix** The report splits the run where the share changes by 4 points or more, into at most 64 stretches, and the viewer takes the share of each. The report's JSON has them as `working_shares`, since the viewer works from that.

**Test** `tests/bugs/viewer/regions_imbalance_goes_by_the_whole_runs_share.py`, which failed before.
