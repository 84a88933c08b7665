# Beside a progress thread, a thread pool's work was saved as waiting

**Found by** an independent test of the MPI library.

**How it showed** 6.5 s of computing were 0.2 s of work, and a twofold overload got no finding.

**Cause** The main thread slept for its pool, and another thread polled MPI meanwhile. That alone made it `MPI on other threads`.

**Fix** Threads that call MPI leave their numbers in the path file. The agent reads the scheduler's counts of the others. As far
as those were awake, the overlap is open, and its peeks count a moment as waiting only if none of them runs. Such waits are thus
known for each look, not for each step, and carry their error.

**Test** `tests/bugs/threads/progress_thread_turns_a_pools_work_into_waits.py`, which failed before, and
`OtherThreads.SleepBesideAPoolThatWorksIsNoWait`.
