# A slow host with less work is not found if the other ranks have equally many cells

**Found by** an independent test of the readers, by a model.

**How it showed** One host of eight takes twice as long for a cell, and a balancer has given it half as many. If the other ranks' cells differ by 3%, `report` has "Slow host with less work" in 8 runs of 8. If they differ by 0.5% or less, as after any good partition, it has no finding in 16 of 16. The exported costs do have that speed.

**Cause** The cost of even cells is marked in `unsure_ns`, and `reason_of_slowness` then gives no reason for ranks that have fewer. That has not been traced further. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/counts/slow_host_among_even_ranks_goes_unnamed.py`.
