# Another thread's waiting is work if the main thread computes through other waits

**Found by** reading [an earlier fix](wait_in_omp_single_is_work.md).

**How it showed** The main thread computed through half of another thread's waits in MPI, and spun at OpenMP's barrier through the rest. Of those 3.1 s, 0.01 s were saved as waiting.

**Cause** Spinning counts as sleep only if three quarters of the main thread's samples during all such waits lie in OpenMP's library.

**Fix** Waits of 2 ms have too few samples to be decided one by one. So below those three quarters each sample speaks for itself. One that finds the thread spinning is waiting if another was in MPI
all through that slot of time and no third was at work. If that is not sure, it is [undecided](../undecided-time.md). Two runs had 3.5 and 3.7 s for 3.3, with a stated error of 0.6 s.

**Test** `tests/bugs/threads/spin_in_omp_single_is_work_beside_overlap.py`.
