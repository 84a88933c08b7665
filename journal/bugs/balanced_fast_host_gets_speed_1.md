# Where a balancer has made up for a fast host, the exported costs give all ranks the speed 1

**Found by** an independent test of the readers, by a model.

**How it showed** One host of eight is three times as fast and has three times the cells, so all ranks take 20 ms. The costs say that a cell costs 0 ns, with no `unsure_ns`, and give every rank the speed 1. A partitioner that follows them undoes the balance. Half of the hosts at half the speed give the same.

**Cause** `fit` needs a slope of time over units. Only ranks with far fewer units than the median lose their say, so ranks with far more flatten it. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/counts/balanced_fast_host_gets_speed_1.py`.
