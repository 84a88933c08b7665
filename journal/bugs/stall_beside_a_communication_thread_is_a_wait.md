# Beside a communication thread, one rank's stall was saved mostly as a wait

**Found by** an independent test of the new booking.

**How it showed** In the step of a stall of 400 ms, both ranks had about the same work, and the innocent one was the first
straggler.

**Cause** `MPI on other threads` was [measured from one look of the agent to the next](other_threads_waits_are_a_coin_toss.md),
and each row between them gave the same share of its work.

**Fix** Whenever another thread starts or stops the shared stopwatch, it leaves a mark for that slot of time, of 2^22 ticks. The
kernel tells the agent when the main thread sleeps and wakes, in perf's records of switches. Together they give each slot's
overlap, and each row takes what lies in it. Where perf is refused, the overlap of a whole look is spread over the slots in which
others waited.

A first version took an overlap for work until a peek had shown it, and so missed a rank's very first wait. With no evidence it
now counts as waiting, within the stated error. The marks took a twelfth of the path file's room for return addresses, so its size
is unchanged. A process whose other threads call MPI takes 132 KB more of locked memory.

**Test** `tests/bugs/threads/stall_beside_a_communication_thread_is_a_wait.py`, which failed before,
`src/paths/other_threads_test.cc` and `Translator.AnotherThreadsWaitGoesToTheRowsAndTheRegionThatHadIt`.
