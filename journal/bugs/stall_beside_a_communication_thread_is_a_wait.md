# Beside a communication thread, one rank's stall is saved mostly as a wait

**Found by** an independent test of the new booking.

**How it showed** In the step of a stall of 400 ms, both ranks had about the same work, and the innocent one was the first
straggler.

**Cause** `MPI on other threads` is [measured from one look of the agent to the next](other_threads_waits_are_a_coin_toss.md), and
each row between them gives the same share of its work.

**Still open** Totals over seconds are near the truth, and single steps are not. Each row would have to carry the other threads'
stopwatch, which changes the ring. That was not tried.

**Test** `tests/bugs/clients/stall_beside_a_communication_thread_is_a_wait.py`.
