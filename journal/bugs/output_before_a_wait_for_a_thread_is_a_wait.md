# Output before a wait for a thread is saved as a wait

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** In each step a rank started an exchange on its communication thread, blocked for 40 ms in its work
region `output`, and then waited 60 ms for that thread in a wait region. Of 1.20 s, 0.04 s were saved as `output`, with
a stated error of a few milliseconds. The rest was `MPI on other threads in output`.

**Cause** `forget_unanswered` (`src/paths/other_threads.cc`) ends a sleep only at a slot that was mostly awake. So two
sleeps with a moment between them are one that lasts until the answer, though the thread has changed its region.

**Fix** A sleep is for an answer only in the region that was open at the answer. `src/paths/other_threads_test.cc` has the rule.

**Test** `tests/bugs/threads/output_before_a_wait_for_a_thread_is_a_wait.py`.
