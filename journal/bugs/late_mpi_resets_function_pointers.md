# Loading MPI reset a variable of the program

**Found by** an independent test of the new booking.

**How it showed** A hook that had been initialised to `usleep`, and changed since, was overwritten.

**Cause** The new timing of naps rebound every relocation with such a name, also those of variables.

**Fix** It rebinds only the loader's own slots, and only of symbols with a version.

**Test** `tests/bugs/in_process/late_mpi_resets_function_pointers.py`.
