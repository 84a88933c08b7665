# LAGGARD_MPI_STEP is ignored in Fortran

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A Fortran program with regions, no steps and the shared recorder got ticks, though `LAGGARD_MPI_STEP`
named its collective. Nothing said so. The same program in C gets its steps.

**Cause** `ends_own_steps` (`bindings/mpi/recorder_copies.cc`) looks for a reference to `laggard_step`. The object of
`laggard.f90` always has one, so every Fortran program seems to end steps.

**Fix** It is open. `--mpi-step` works. Three ways were weighed, and none was built:

| Way | Why not |
|---|---|
| The module binds its labelled steps to new C functions, so that only a caller refers to one | Such a program would die at its first step under the preloaded recorder of 1.4.0 |
| The collective ends steps until the program ends one itself | A program with steps of its own would have its first cut into several |
| The labelled steps get an object of their own | Users compile `laggard.f90` as one file |

**Test** `tests/bugs/ticks/mpi_step_variable_is_ignored_in_fortran.py`.
