# A loop that napped in a timed wait was booked as work

**Found by** an independent test of the new booking.

**How it showed** A fourfold imbalance read as a balance of 0.99.

**Cause** The new timing of naps knew only plain sleeps.

**Fix** A timed wait for a condition, a semaphore or descriptors is a nap if its time runs out, and it began within 0.3 ms of the
poll. Only its end shows that, so it is booked when the next poll comes, and ticks that are saved during one of many seconds have
it as work.

**Test** `tests/bugs/polls/timed_wait_between_polls_is_work.py`, and `src/paths/polling_loop_test.cc`.
