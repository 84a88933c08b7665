# In ticks, one rank's untimed set-up was a standstill

**Found by** An independent test of the clients.

**How it showed** "No process worked" for the first 3 s, which suggests a deadlock, and the waiting was communication.

**Cause** Those ticks are a part of their own, and a part without work was a standstill at once.

**Fix** If the run goes on afterwards, nobody was stopped, and a few ranks did not wait either, it is their untimed work.

**Test** `tests/bugs/report/untimed_set_up_is_a_standstill.py`, which failed before.
