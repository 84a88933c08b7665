# Computing between a nap and the next poll vanished from its function or region

**Found by** an independent test of the MPI library.

**How it showed** 3.0 s of a program's own region were saved as its wait, and the sleep as work.

**Cause** A nap that the next poll proved was booked at the end of the gap, where the work was.

**Fix** It is booked where it lay, with the work before and after it as two visits. If one of the program's own regions has ended
or begun since, the nap stays in the region that had it. Seeded programs then showed that a function which blocks between two
loops of computing and polls was taken for a nap. So a sleep that work follows now counts only from its second round on.

**Test** `tests/bugs/polls/work_after_a_nap_vanishes.py`, which failed before, and `PollingLoopTest.WorkAfterANapStaysAfterIt`.
