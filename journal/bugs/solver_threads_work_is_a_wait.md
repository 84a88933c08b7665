# A solver thread's work is saved as a wait

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** `main` started MPI and joined a thread that called `laggard_init`. That thread only computed in its
region `solve`, while a communication thread waited in MPI. Of 1.80 s, 0.02 s were saved as `solve`, with a stated error
of a few milliseconds. The rest was `MPI on other threads in solve`.

**Cause** The path file names the thread that started MPI (`OwnPathFile::create`), and `ThreadWatch` sets other threads'
waits against its sleep. Nothing checks that it is the thread that records.

**Fix** The recorder tells which thread set it up. If that is not the one that started MPI, other threads' waiting is not counted, and its regions keep their time.

**Test** `tests/bugs/threads/solver_threads_work_is_a_wait.py`.
