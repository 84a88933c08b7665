# Python functions on a pool's thread were saved as the main thread's sleep

**Found by** an independent test of the MPI library.

**How it showed** 4 s of a function on a `ThreadPoolExecutor` were `solve (off the processor)`.

**Cause** Python's frames were read for the main thread alone.

**Fix** They are read for every thread, from CPython 3.11 on, whose threads know their numbers. So each sample of a Python
process's workers now wakes the agent too.

**Test** `tests/bugs/threads/python_threads_are_called_sleep.py`, which failed before.
