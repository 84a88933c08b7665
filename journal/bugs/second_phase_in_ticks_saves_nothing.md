# In ticks, a rank that cost a fifth of the run would save at most 1%

**Found by** An independent test of the clients.

**How it showed** Rank 0 was slow before one barrier, and rank 1 before the next. In about half of the runs one of them seemed to hide the other.

**Cause** Ticks need not show the barrier between them, and the range did not allow for it.

**Fix** The range of such a cause reaches what it saves alone, as far as the run has waiting that the replay lacks.

**Test** `tests/bugs/report/second_phase_in_ticks_saves_nothing.py`.
