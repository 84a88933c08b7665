# `dlsym(RTLD_DEFAULT)` finds the calls of an MPI that a module has loaded privately

**Found by** A reading of the first round of fixes.

**How it showed** It found `MPI_Init`, where without Laggard it finds nothing. The call works.

**Cause** [The wrappers are shown](dlsym_for_a_newer_call_ends_program.md) once an MPI is loaded.

**Still open** Our last word in a `dlopen` is before the constructors, and the loader makes a library global only after
them. Hiding the wrappers of every late MPI [was tried](../../experiments/launches-and-signals). The script passed, but a program
that loads MPI globally and looks its calls up lost its whole trace.

**Test** `dlsym_finds_a_private_mpi.py`, which
checks that a call which is found so works. `tracer_changes_what_dlsym_finds.py` asks that none is found, and is expected to fail.
