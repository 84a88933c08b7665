# Naps between polls became work, if release 1.2's MPI library had recorded them

**Found by** an independent test of the new booking.

**How it showed** 2.3 s of waits were 0.01 s, with that library under this agent. Its kept rows are alike.

**Cause** That library has a meter for the time between polls, and the agent had [stopped dividing
it](sleep_elsewhere_turns_work_into_waits.md).

**Fix** Of such a meter, what samples have not seen running goes to the poll, unless the scheduler says that the rank did not
sleep. That is an estimate, as it was in that release.

**Test** `tests/test_golden_kept_rows.py`.

In four runs, 74 to 85% of the wait was then saved as one. Where the rest goes was not established.
