# Many ranks' small shares of a region hid the imbalance of the few that work there

**Found by** An independent test of the operator's tools.

**How it showed** Four servers with a balance of 0.62 in `write` read as 1.00, since 508 other ranks spent 1 ms each there.

**Cause** The sum of all ranks was divided by the workers alone.

**Fix** Only the workers' share of it is. That comes from decoded values, so it counts as 1 from 96% on. The viewer [follows its changes](regions_imbalance_goes_by_the_whole_runs_share.md).

**Test** `tests/bugs/viewer/small_shares_of_many_hide_a_regions_imbalance.py`, which failed before.
