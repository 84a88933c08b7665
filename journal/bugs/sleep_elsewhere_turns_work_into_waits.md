# Computing between polls was booked as waiting, if the rank blocked anywhere else

**Found by** an independent test of the recorder and its MPI library.

**How it showed** A rank computed in pieces of 1 ms with an `MPI_Test` after each, and blocked for output later in the step. 4.2
s of computing became waits, and a twofold imbalance read "No process or host stands out".

**Cause** The time between polls had a meter of its own, and the agent decided what share of it was naps from the scheduler's
count of all the thread's sleep, wherever that had been.

**Fix** The process measures it. In a process that has MPI, the library rebinds each object's references to the C library's
sleeps (`usleep`, `nanosleep`, `sched_yield` and their like, and `select` or `poll` with no descriptors). A nap between two polls
is booked to the poll, to the cycle, and all else between them is work unless it is under a microsecond. A loop's first nap is
booked when the next poll proves it one. Later naps from the same instruction are booked as they go, so that a long one is a wait
while it lasts. The meter for time between polls and the agent's guess are gone.

Reading the thread's processor time at each poll would have needed no list of calls, but it enters the kernel, and cannot tell a
nap from a lost core. Exporting the sleeps' names would have put us into every process of a job.

It costs two readings of the clock for each nap after an empty poll. Blocking in anything else between polls, such as a condition
variable, is now work off the processor.

**Test** `tests/bugs/polls/sleep_elsewhere_turns_work_into_waits.py`, and `src/paths/polling_loop_test.cc`.
