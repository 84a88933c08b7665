# One stop gave two findings, which saved more than the run took

**Found by** An independent test of the report and the viewer.

**How it showed** Slowdown and Stopped each saved 6.0 s of 10.2 s.

**Cause** Time lost in a wait was booked to the stop, but stayed in the replay for the next search.

**Fix** It is taken out of the replay, as work is.

**Test** `tests/bugs/report/stop_counted_twice.py`.
