# Columns such as `total_compute_s` are left out as totals, though their values say that they are none

**Found by** an independent test of the readers, by a model.

**How it showed** A summary has `rank,total_compute_s,total_comm_s,io_s,total_s`, with about 100, 20 and 1 s, and their sum. `replay` notes that it leaves out the first two "as a total", exits with 0, and `report` speaks of a run of 1 s. In a file with a row for each region, the same names are refused.

**Cause** `without_totals` in csv_timers.cc goes by a name's first word alone. region_named_total_energy_is_dropped was mended only for rows. This comes from reading the code.

**Fix** A total with a further word of its own is refused by name, unless the timers make up half to all of it. Refusing by the name alone failed: `Total T_USED` is a true total.

**Test** `tests/bugs/import/timers_that_begin_with_total_are_dropped.py`.
