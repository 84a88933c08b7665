# In ticks, a run of a few long steps gets a cost for each cell that is half too high

**Found by** an independent test of the readers, by a model.

**How it showed** Twelve steps of 1 s are cut by the clock. Each cell takes 500 us on all ranks, which have from 800 to 2,000 cells. The costs say 750 us, with every rank's speed at 1.5, and a finding says "Its time follows the cells, at 750 us each". The trace's exact sums give 500 us. The same happens if the cells are added at the end of each pass.

**Cause** The fit cuts the run into eight eras, and each holds the time of 1.5 steps but the count of one or of two. Least absolute misses then settle on one of those two ratios. See also [equal cells](equal_cells_cost_nothing_in_ticks.md).

**Fix** The same as for equal cells: an era has at least 24 counted ticks, so this run is one era.

**Test** `tests/bugs/counts/long_steps_in_ticks_raise_a_cells_cost_by_half.py`.
