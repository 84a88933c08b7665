# With a count of cells, rank 0's output is told as slower cells and blamed on the hardware

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 0 alone writes output every ten steps. The finding has the `nature` `slower`: "It had 1.00 times the cells, and took 101 us for each against 0 ns. ... Next, see whether that follows the hardware". The exported costs give that sound rank the speed 0.69.

**Cause** `fit` takes the mean over all ranks for the fixed cost of a region that only one rank enters, and `without_needless_fixed_part` then gives that to the only count. `reason_of_slowness` takes any such cost for a bearing.

**Fix** A count cannot own a region that only one, or one in eight, of the ranks with many units runs. And no rank is slower than peers that hardly run its region.

**Test** `tests/bugs/counts/rank_0s_output_is_blamed_on_its_hardware.py`.
