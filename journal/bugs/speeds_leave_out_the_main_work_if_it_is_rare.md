# The exported speeds leave out the main work if it runs in under a tenth of the steps

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** Chemistry runs every twelfth step, and is 95% of the work. One host takes twice as long for a cell there. All speeds are 1.0, and none is `unmeasured`. Before, that host had half the others' speed.

**Cause** `regular_columns` drops every rare region, also one whose time the counts explain. It could keep those in which most ranks work and a count has a cost.

**Fix** A rare region is left out only if no count has any of its time.

**Test** `tests/bugs/counts/speeds_leave_out_the_main_work_if_it_is_rare.py`, which failed before.
