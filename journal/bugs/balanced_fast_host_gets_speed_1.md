# Where a balancer has made up for a fast host, the exported costs give all ranks the speed 1

**Found by** an independent test of the readers, by a model.

**How it showed** One host of eight is three times as fast and has three times the cells, so all ranks take 20 ms. The costs say that a cell costs 0 ns, with no `unsure_ns`, and give every rank the speed 1. A partitioner that follows them undoes the balance. Half of the hosts at half the speed give the same.

**Cause** `fit` needs a slope of time over units. Only ranks with far fewer units than the median lose their say, so ranks with far more flatten it. This comes from reading the code.

**Fix** If no count explains any region's time, the export gives it to the one count in which whole hosts differ, at the cost on the usual hosts, and marks it in `unsure_ns`. A second fit among those hosts failed: the fast host widens the error of all counts, so that even ones seem to differ. Deciding for each region would also take a fixed region beside a heavy host for a balanced one.

**Test** `tests/bugs/counts/balanced_fast_host_gets_speed_1.py`, and `test_hosts_that_were_given_work_by_their_speed_keep_it`.
