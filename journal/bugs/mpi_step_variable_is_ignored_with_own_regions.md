# `LAGGARD_MPI_STEP` was ignored beside own regions

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program with regions and no steps got ticks, though the variable named its collective.

**Cause** Only the library that sets the recorder up read the variable, and it left that to a program with regions of its own.

**Fix** The variable makes the library take over, as the flag does, unless the program ends steps itself. A program with the static recorder is taken to, and still needs the flag.

**Test** `tests/bugs/ticks/mpi_step_variable_is_ignored_with_own_regions.py`.
