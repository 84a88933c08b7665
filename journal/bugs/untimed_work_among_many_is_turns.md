# Among many ranks, waiting for one rank's untimed work was called turns

**Found by** An independent test of the clients.

**How it showed** With 48 ranks, rank 0's output took 39% of the run and was in no finding. With 8 it was named.

**Cause** Untimed code was sought only if the mean rank had 2% of it.

**Fix** It is also sought if one rank lacks 6% of the run, and the exact mean bears that out.

**Test** `tests/bugs/report/untimed_work_among_many_is_turns.py`, which failed before.
