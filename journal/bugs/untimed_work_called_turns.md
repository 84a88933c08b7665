# Waiting for a rank that is slow outside any region was called "waiting as they take turns"

**Found by** An independent test of the answers.

**How it showed** "32% waiting as they take turns ... No process or host stands out."

**Cause** All waiting that the quickest rank did not have counted as turns, though the clock shows that this rank recorded less than the
others.

**Fix** That difference is no longer counted as turns. If up to half of the ranks lie apart in it over the run, and wait as much less, it is
booked as imbalance and the finding `untimed_work` names them. Otherwise it is "communication or waiting for code that is not timed".

**Test** `tests/bugs/report/untimed_work_called_turns.py`, and `Answers.ARankThatIsSlowOutsideAnyRegionIsNamed`.
