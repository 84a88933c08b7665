# Work on threads that each step starts is saved as the main thread's sleep

**Found by** an independent test of the MPI library.

**How it showed** 8 s of two functions were `solve (off the processor)`, with no word of missing names.

**Cause** Threads are found at a look, about once a second, when these have ended.

**Fix** While a process's threads come and go, the agent lists them at the rate of its samples, and takes one sample of each that runs or
queues, four at most. That needs nothing of the thread's start, so it holds for threads of half a millisecond too. A thread gets a sampler of its
own when it has lasted 2 s. An event that threads inherit was rejected: it needs a buffer for each core, and its first sample comes only after
a whole period, so a short thread has none.

Two faults showed on the way. The most threads ever listed was no measure of the team, since one is still ending when the next begins: it is
their mean. And a rank whose main thread only waits took the host's mix of its threads' functions, 2.4 s in one that it never called. It now keeps its
own where its samples differ beyond chance.

The agent wakes 43 times a second for such a program. On a busy machine the tracer took up to 4.6% of a core for two such ranks, against 2.0%
with a lasting pool. The report still says so where no such thread is ever caught.

**Test** `tests/bugs/threads/short_lived_threads_are_called_sleep.py`, which failed before, and
`Stretch.ARankWhoseMainThreadOnlyWaitsKeepsItsOwnThreadsFunctions`.
