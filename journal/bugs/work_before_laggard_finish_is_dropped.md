# Work after the last step was missing if `laggard_finish` came before `MPI_Finalize`

**Found by** An independent test of the clients.

**How it showed** With the MPI library linked, 3 s of work read 1 s, with no gap.

**Cause** The library [made that last step](work_after_last_step_is_dropped.md) only in `MPI_Finalize`.

**Fix** The recorder calls the library when it is about to finish, which an exit does too. Time in the program's own lasting
regions makes no last step, as the manual says: otherwise every such program would get one.

**Test** `tests/bugs/ends/work_before_laggard_finish_is_dropped.py`, which failed before.
