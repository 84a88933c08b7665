# The main thread's output is saved under the function of a thread that only waits in MPI

**Found by** an independent test of the fixes to waiting on other threads.

**How it showed** 3.1 s in `write_output` were 3.2 s of work in `communicate`, which only calls `MPI_Barrier`.

**Cause** Another thread's samples inside an MPI call counted as work of the function that made the call, and the main thread's sleep went to that.

**Fix** Another thread's sample is dropped if it lies inside one of our wrappers. That is told by the frame's file, since the wrappers end in
jumps and lose their names.

**Test** `tests/bugs/threads/waiting_threads_function_gets_the_work.py`, which failed before.
