# A slow host with less work is not found if the other ranks have equally many cells

**Found by** an independent test of the readers, by a model.

**How it showed** One host of eight takes twice as long for a cell, and a balancer has given it half as many. If the other ranks' cells differ by 3%, `report` has "Slow host with less work" in 8 runs of 8. If they differ by 0.5% or less, as after any good partition, it has no finding in 16 of 16. The exported costs do have that speed.

**Cause** With even cells on all other ranks, only that host could show whether time depends on the cells, and it takes as long with half as many.

**Fix** A whole host that takes as long with far fewer units is slower for each, whatever part of the time is fixed. The one other reading is that the units cost nothing, which leaves the very same values. So the host is named only if no other count could own the time, the sentence says what it supposes, and the JSON has `doubtful`.

**Test** `tests/bugs/counts/slow_host_among_even_ranks_goes_unnamed.py`, and `test_a_balanced_host_among_equal_counts_is_slow_only_by_supposition`.
