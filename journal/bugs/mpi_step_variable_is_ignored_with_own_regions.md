# `LAGGARD_MPI_STEP` is ignored beside a program's own regions

**Found by** an independent test of the clients, by a model.

**How it showed** The manual offers the variable in place of `--mpi-step`. With it, a program with its own regions got ticks for
its 100 steps, with no word of why.

**Cause** Only `start_recorder` reads the variable, and a library that was preloaded unasked skips that for such a program. The
flag implies `--mpi`. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/ticks/mpi_step_variable_is_ignored_with_own_regions.py`.
