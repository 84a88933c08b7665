# Any stop or lost core hid untimed work

**Found by** An independent test of the clients.

**How it showed** Rank 0's untimed 35% of the run became communication once rank 3 had been stopped for 1.5 s.

**Cause** A rank that cannot run between two regions seems to do untimed work, so none was sought beside any interference.

**Fix** It is dropped only if its own ranks lost over a third of that time.

**Test** `tests/bugs/report/one_stop_hides_untimed_work.py`, which failed before.
