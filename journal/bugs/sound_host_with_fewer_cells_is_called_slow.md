# A sound host with fewer cells is surely called slow if a region takes a fixed time

**Found by** an independent test of the readers, by a model.

**How it showed** All hosts are alike. One region takes 20 ms on every rank, and another 10 us for a cell. The last host has half the cells, and takes just half as long in the second. The report has "Slow host with less work: ... took 50.4 us for each against 30.0 us", with no supposition and `doubtful` false, and the costs give it the speed 0.59. The same costs call those 20 ms unsure. With both parts in one region, they are not even unsure.

**Cause** The fit gives ranks with far fewer units no say, so `without_needless_fixed_part` gives the fixed region to the cells. The finding then takes that for sure, since another region has a measured cost, though there the host is as quick as any.

**Fix** A rank with fewer units has a say in the fit if it is as quick for each as the others in some large region, and [is done earlier than they are](host_that_is_slow_in_one_region_is_missed.md). A fixed part of over half is unsure also beside a fitted cost, and the unsure time is not expected to shrink with a rank's units.

**Test** `tests/bugs/counts/sound_host_with_fewer_cells_is_called_slow.py`.
