# In ticks, ranks that never wait all get the speed 1, and their units cost nothing

**Found by** an independent test of the readers, by a model.

**How it showed** Eight workers take tasks for 4 s, count each, and never wait. A task takes 10 ms, and on rank 2 it takes 20 ms. The exported costs have a `unit_ns` of 0 and the speed 1.0 for all, with nothing in `unmeasured` or `unsure_ns`. `report` has no finding.

**Cause** `fit` looks for a slope of time over units. Every busy rank fills its ticks, so there is none, and all time passes for fixed. `speeds_of` then divides a tick by a tick. This comes from reading the code.

**Fix** Where every rank works through most ticks, even times do not speak against a cost for each unit. The time then goes to the only count that could own it, and is in `unsure_ns`.

**Test** `tests/bugs/counts/busy_ranks_in_ticks_all_have_speed_1.py`.
