# Rare long stalls get an all-clear if the others wait inside their work

**Found by** Independent trials of release 1.3.

**Cause** A work region counted as a wait only if its ordinary changes followed the lateness of other ranks. Four stalls in 300 steps are no ordinary changes.

**Fix** It also counts if the two are all but the same series. A trace without waits gets no all-clear in any case.

**Test** `tests/bugs/report/data_stalls_waited_for_in_step_time.py`.
