# Before CPython 3.11, functions on a pool's thread were saved as the main thread's sleep

**Found by** Reading [an earlier fix](python_threads_are_called_sleep.md).

**How it showed** With Python 3.9, no frame was found for any thread but the main one. The manual offers names from 3.8 on.

**Cause** Those versions keep only a thread's `pthread_t`, and the agent knows a thread by the kernel's number.

**Fix** The agent reads the number from glibc's record of the thread. Its place was checked against `_thread_db_pthread_tid` in glibc 2.36, for both processors. With another C library no thread matches, as before.

**Test** `Interpreter.FindsAThreadOtherThanTheMainOne`, which failed with Python 3.9 before. `tests/portable` runs it with 3.8 and 3.10.
