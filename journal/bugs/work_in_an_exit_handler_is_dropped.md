# If an exit handler or a global's destructor called MPI_Finalize, its time was lost

**Found by** An independent test of the clients.

**How it showed** A global's destructor let rank 0 write for 2 s, met the others and finalized. A run of 3 s read 1 s, with no gap.

**Cause** The recorder adds its exit handler in `MPI_Init`, so that ran before every older one, and finished while MPI still ran.

**Fix** If the MPI library is still timing the exiting thread, the finish waits until all handlers and destructors have run. A process
that is killed or calls `_exit` in one of them, before `MPI_Finalize`, now counts as dead.

**Test** `tests/bugs/ends/work_in_an_exit_handler_is_dropped.py`, which failed before.
