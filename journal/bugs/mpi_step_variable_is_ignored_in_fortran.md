# LAGGARD_MPI_STEP is ignored in Fortran

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A Fortran program with regions, no steps and the shared recorder got ticks, though `LAGGARD_MPI_STEP`
named its collective. Nothing said so. The same program in C gets its steps.

**Cause** `ends_own_steps` (`bindings/mpi/recorder_copies.cc`) looks for a reference to `laggard_step`. The object of
`laggard.f90` always has one, so every Fortran program seems to end steps.

**Fix** None yet: it is open.

**Test** `tests/bugs/ticks/mpi_step_variable_is_ignored_in_fortran.py`.
