# A solver thread's bytes are zero

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** `main` started MPI, and another thread called `laggard_init`, sent and ended the steps. Its times were
saved, but `bytes sent` was an exact 0 for a true 200,000, with no mark.

**Cause** `add` (`bindings/mpi/bytes_sent.cc`) books bytes only on the thread that has the `timer`. That is not the
recording thread here, so `laggard_count_add` refuses them, and the result is not looked at.

**Fix** The thread that records books the bytes, whichever it is: in its MPI calls, its steps and its finish.

**Test** `tests/bugs/counts/solver_threads_bytes_are_zero.py`.
