# Another thread's waiting is work if the main thread computes through other waits

**Found by** reading [an earlier fix](wait_in_omp_single_is_work.md).

**How it showed** The main thread computed through half of another thread's waits in MPI, and spun at OpenMP's barrier through the rest. Of those 3.1 s, 0.01 s were saved as waiting.

**Cause** Spinning counts as sleep only if three quarters of the main thread's samples during all such waits lie in OpenMP's library.

**Fix** It is open, and nothing was tried. It could be decided for each wait.

**Test** `tests/bugs/threads/spin_in_omp_single_is_work_beside_overlap.py`, which is expected to fail.
