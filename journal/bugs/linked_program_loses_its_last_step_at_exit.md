# A program that links the MPI library and left by `_exit` in an exit handler lost its last step

**Found by** an independent test of [the fix for programs that do not link it](guest_loses_its_last_step_in_an_exit_handler.md).

**How it showed** The program ended its own steps and returned 0. A handler finalized MPI and called `_exit(0)`. 2 s of 2.5 were missing, and the ranks "died".

**Cause** With own steps or Kokkos, `MPI_Finalize` leaves the finish to the exit. But the exit had begun, and was waiting for all handlers.

**Fix** An exit waits only until `MPI_Finalize`.

**Test** `tests/bugs/ends/linked_program_loses_its_last_step_at_exit.py`, which failed before.
