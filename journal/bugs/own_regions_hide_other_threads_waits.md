# With regions of its own, a program's sleep for another thread's MPI call was work

**Found by** an independent check of the promises, as a step back from release 1.2.

**How it showed** 3 s in which the main thread slept for a collective were work in `exchange`.

**Cause** Nothing said in which region the thread had slept, so the wait could not be taken from the right one.

**Fix** Each [mark](stall_beside_a_communication_thread_is_a_wait.md) holds the main thread's innermost region, which holds back
to where its sleep began. The wait is taken from that region alone, and not at all from a wait region. A ring whose main thread
makes no call gets a meter with no time, which leads the agent to the path file. Waits that are more than 5 s old when an agent
first sees them have no mark left, and stay work.

**Test** `tests/bugs/threads/own_regions_hide_other_threads_waits.py`, which failed before.
