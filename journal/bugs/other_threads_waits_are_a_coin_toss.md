# `MPI on other threads` took whole seconds or nothing

**Found by** an independent test of the recorder and its MPI library.

**How it showed** A steady 40% of waiting read as 19 to 100% from second to second. And after one empty poll on another thread,
4.6 s of blocked input became that wait.

**Cause** The agent looked once a beat whether another thread was in a call, or had last polled in vain, and gave it all of the
beat's sleep or none.

**Fix** Other threads now time their calls, spins and naps on one shared stopwatch, which runs while any of them waits. The agent
sets that against the recording thread's sleep, from look to look. If either takes all of the time, the overlap is certain.
Otherwise the agent looks at both threads 43 times a second to place it between its bounds, and until then takes the least. The
process notes its processor time at the start and the finish, so the last interval is known too.

It costs other threads two readings of the clock for each call. While they wait, rows are held for one more look.

**Test** `tests/bugs/threads/other_threads_waits_are_a_coin_toss.py`, `tests/bugs/threads/one_poll_on_a_thread_hides_io.py` and
`src/paths/other_threads_test.cc`.
