# Beside a progress thread, a stall in the program's own input region was an MPI wait

**Found by** an independent test of [an earlier fix](own_regions_hide_other_threads_waits.md), which had caused it.

**How it showed** A read of 0.5 s was saved as 0.02 s, and no stall was found.

**Cause** Any sleep that overlapped the polling of another thread counted, whatever it was for. In unmodified programs it had
always been so.

**Fix** A mark also says whether a call was answered in its slot. A sleep counts only up to such an answer. One that still goes on
at a look counts if it is in a futex or a loop of naps, or if the agent may not ask.

**Test** `tests/bugs/threads/progress_thread_hides_own_regions_stall.py`, which failed before, and
`OtherThreads.OnlyASleepThatLastsUntilAnAnswerIsForTheOtherThread`.
