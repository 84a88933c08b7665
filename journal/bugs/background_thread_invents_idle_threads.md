# A background thread made a third of an even OpenMP loop idle

**Found by** an independent test of the MPI library.

**How it showed** 3.4 of 10 s were `advect (idle threads)`, and the report advised dealing the work out evenly.

**Cause** Every thread that had worked in the last ten seconds counted in the team that shares each function.

**Fix** The team is the threads that were seen under OpenMP's library, or in a function that the main thread runs too. Only if
there is none, as when the main thread just hands work out, do all count. A background thread beside such a pool therefore still
counts, but a later trial of that case gave no idle time in two runs of 10 s.

**Test** `tests/bugs/threads/background_thread_invents_idle_threads.py`.
It first had two ranks, so four busy threads on its three cores, and once failed with 1.6 s. Both ranks had lacked a core for half of that run, and
threads that share one do wait for each other, though that run was not kept to prove it. With one rank and the same limit it gives 0.0 s
in eleven runs of eleven, and 3.4 s on release 1.2.
