# A column of times that is called `run` is dropped from a CSV file, and no note names it

**Found by** an independent test of the readers, by a model.

**How it showed** Of `rank,init,run,finalize`, with 100 s in `run` and 3 s in the others, `replay` makes a trace of 3 s with status 0. The same befalls `component`, `program`, `trial` and the other names of a thread, and `node`, whose times become the names of hosts.

**Cause** `find_csv_header` gives a column an optional role by its name alone, even if it holds fractions and tells no two rows apart. This comes from reading the code.

**Fix** In a file with a column for each timer, such a column is a timer if it has a fraction or a unit. `run` and `program` with several whole numbers are refused by name.

**Test** `tests/bugs/import/timer_called_run_is_dropped.py`.
