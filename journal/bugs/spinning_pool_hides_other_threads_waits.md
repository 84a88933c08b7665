# Beside OpenMP workers that spin when idle, the wait for a communication thread was work

**Found by** an independent test of [an earlier fix](progress_thread_turns_a_pools_work_into_waits.md), which had caused it.

**How it showed** 4.0 s of waiting were 0.3 to 0.9 s, and the light rank was blamed.

**Cause** Any thread that was awake counted as a pool at work, and so did MPICH's own progress thread.

**Fix** A main thread that mostly wakes as soon as another's call is answered has slept for that call, whatever the pool does. One
that never wakes, as when a thread runs the whole model, is still judged by the pool, and had 1.1 s of its 4.8 s of waiting.
So a pool whose samples show it spinning through those waits now counts as asleep, and `spinning_pool_hides_the_waits_of_a_models_thread.py` has 4.7 s.

**Test** `tests/bugs/threads/spinning_pool_hides_other_threads_waits.py`, `mpis_own_thread_hides_other_threads_waits.py`
beside it, and `OtherThreads.ASleepThatEndsWithAnAnswerWasForIt`.
