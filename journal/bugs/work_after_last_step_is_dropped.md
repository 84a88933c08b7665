# Work between the last step and MPI_Finalize was missing from the trace

**Found by** a second independent test of the MPI library.

**How it showed** 7 s of an 8 s run were missing, with no gap.

**Cause** The library booked that stretch, but did not tell the recorder that a step had begun.

**Fix** It makes a last step if it lasts 5 ms, without up to 95 ms for which the thread may have queued for a core. At first that was
0.1 s in all, which lost 5% of a run of two seconds. Making one always would add a step of a few microseconds to every run that marks
steps, and change its count.

**Test** `tests/bugs/ends/work_after_last_step_is_dropped.py`.
