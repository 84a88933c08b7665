# Work on threads that each step starts is saved as the main thread's sleep

**Found by** an independent test of the MPI library.

**How it showed** 8 s of two functions were `solve (off the processor)`, with no word of missing names.

**Cause** Threads are found at a look, about once a second, when these have ended.

**Still open** `run` and `report` now say that those names are missing. An event that threads inherit needs a buffer for each core
and rank, which passes the locked memory that a user has.

**Test** `tests/bugs/clients/short_lived_threads_are_called_sleep.py`, which is expected to fail.
