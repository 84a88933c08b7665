# A group that finishes early in a run gets the cost 0 for its cells

**Found by** an independent test of the readers, by a model.

**How it showed** The ice runs for 60 steps at 15 us a cell, and the ocean goes on to step 600. The exported costs give the ice a `unit_ns`, `fixed_ns` and `unsure_ns` of 0, and none of its ranks is measured.

**Cause** `common_planes` returns all planes if most peers leave in the first quarter, even if none stays. `fit_costs` then has no era that any rank fills. This comes from reading the code.

**Fix** The planes in which no peer is left no longer count as part of its run.

**Test** `tests/bugs/counts/group_that_ends_early_costs_nothing.py`.
