# A slow host with less work is missed if it is as quick as any in a small region

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** One host of eight takes twice as long for a cell in the solver, as with slow memory, and no longer in a region of a fifth of the work. A balancer has given it fewer cells, and the others' vary by 10%. Its exported speed is 0.91 of the others', against a true 0.56, and the host is not named. Before, it was named, with 0.57. Of 250 random runs with counts, 14 got worse so.

**Cause** `are_as_quick` takes a slow machine for slow in every region. So one region gives the host a say in the fit of all, also where the others' counts show the cost.

**Fix** That say is given only where the other ranks' counts are even, and the rank is done earlier than they are. A balancer would have made it take as long.

**Test** `tests/bugs/counts/host_that_is_slow_in_one_region_is_missed.py`, which failed before.
