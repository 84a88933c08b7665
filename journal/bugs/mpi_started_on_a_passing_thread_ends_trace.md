# The trace ended in silence with the thread that had started MPI

**Found by** An independent test of the first round of fixes.

**How it showed** A run of 3 s was saved as a complete one of 28 ms.

**Cause** The fix for exits on other threads finished when the recording thread ended.

**Fix** That thread only leaves the recorder to the process's exit.

**Test** `mpi_started_on_a_passing_thread_ends_trace.py`.
