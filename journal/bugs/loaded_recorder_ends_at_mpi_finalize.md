# A program that loads the recorder itself lost its regions after `MPI_Finalize`

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A script called the C interface through ctypes, and ended its own steps. Its output of 0.5 s after `MPI_Finalize` was nowhere in the trace.

**Cause** Whether a program ends steps was read from the symbols that its files refer to, and a caller of `dlsym` refers to none.

**Fix** The MPI library also notes any end of a step that it has not made itself.

**Cost** Such a program that leaves by `_exit` after `MPI_Finalize` is now [saved as dead](underscore_exit_0_is_a_death.md), as a linked one is. An independent test of the fix found that.
The agent cannot tell it from a crash in the final output. We kept the fix, since the old fault lost time and said nothing.

**Test** `tests/bugs/in_process/loaded_recorder_ends_at_mpi_finalize.py`, which failed before.
