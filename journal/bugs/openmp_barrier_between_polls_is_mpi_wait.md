# OpenMP loops between polls were booked as waiting in MPI_Test

**Found by** an independent test of the new booking.

**How it showed** With LLVM's runtime, the slow rank's parallel loops were waits.

**Cause** The new timing of naps took any `sched_yield` after an empty poll for one, and that runtime yields at each loop's end.

**Fix** A yield is a nap only within 10 µs of the poll.

**Test** `tests/bugs/threads/openmp_barrier_between_polls_is_mpi_wait.py`, and `src/paths/polling_loop_test.cc`.
