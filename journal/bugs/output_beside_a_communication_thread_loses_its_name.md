# Beside a communication thread, output and computing lost time to the function that waits for it

**Found by** checking the fix of [another bug](waiting_threads_function_gets_the_work.md), and again by an independent test of the
MPI library.

**How it showed** 3.0 s in `write_output` were saved as 1.3 ± 1.1 s, and 2.5 s of computing as 0.7 ± 1.0 s. The rest was sleep of
the function that waits. Work and waiting were right.

**Cause** A stretch's shares included its sleep for the other thread, and each row's `MPI on other threads` was then taken from
all its sleeps in proportion, and from its computing if those ran out. So a tick of waiting took from computing, and a tick of
computing got the usual share of sleep.

**Fix** That waiting is measured for each slot of time, so it is left out of the evidence, with the peeks that fell in it. The
shares are those of the remaining time. A row's waiting comes out of the stretches that had it. The scripts gave 2.9 and 2.5 s. We
did not name such sleep by the peeks alone: a thread that only keeps MPI moving waits during all output, too.

**Test** `tests/bugs/threads/output_beside_a_communication_thread_loses_its_name.py`,
`computing_beside_a_communication_thread_loses_its_name.py` beside it, and
`Translator.WaitingBehindOtherThreadsComesOutOfTheStretchThatHasIt`, which replaces the test of the old rule.
