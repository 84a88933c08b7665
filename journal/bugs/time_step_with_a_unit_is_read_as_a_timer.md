# A column with the model's time step is read as a timer if its name has a unit

**Found by** an independent test of the readers, by a model.

**How it showed** A log has the columns `step,rank,dt_s,solve_s,halo_s`. `dt_s` is the model's time step, about 0.5 s and the same on all ranks of a step. It is saved as work, 40 times the real work, so the run's time and balance are far off. `replay` only lists it among the timers. As `dt`, or as a running `sim_time`, it is refused.

**Cause** The test for a column that never differs between the ranks of a step applies only to names without a unit. A time step has a unit of time too.

**Fix** A unit no longer excuses a column that is named like a time step. Doubting every column that changes alike on all ranks was tried, but that refuses timers which a program has reduced over its ranks, and which earlier releases took. So a time step of another name still passes.

**Test** `tests/bugs/import/time_step_with_a_unit_is_read_as_a_timer.py`.

**Later** No name makes a column a timer any more. See [the rule](../csv-meaning-is-given.md).
