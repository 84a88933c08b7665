# Idle threads of a user's other jobs took the locked memory for samples

**Found by** an independent test of the first round of fixes.

**How it showed** With `ulimit -l 64` and three jobs with large pools of sleeping threads, a fourth got no names, and was told to
change `perf_event_paranoid`.

**Cause** Every thread had a buffer, which the kernel counts for the user, while our limit was for one agent.

**Fix** A thread that has not run for 5 ms after a second gives its buffer up, and gets it back at the first look after it has.
That costs a system call for each idle thread at each look, and such a thread's samples until then. The report's advice now also
names the locked memory.

**Test** `tests/bugs/threads/idle_threads_of_other_jobs_take_names.py`, which now asks for the names.
