# `report` says that a run of 7 s took 2 s and was well balanced, if it ends outside every region

**Found by** an independent test of the readers, by a model.

**How it showed** After 100 steps of 20 ms, rank 0 spends 5 s in code that it does not time, and finishes. `report` says "The run took 2.08 s: 99% work. Load balance is 0.99, which is good", with nothing in `unseen`. `info` has no word of it either. `diff` of the same trace has the true 7 s.

**Cause** `time_after_steps_ns` in hang.cc does not read `Endings::last_finish_ns`.

**Fix** It reads it, as `diff` does. The headline then says "These steps took", gives no all-clear, and a note has the time that is left out. That note no longer says of a finished run that it may have hung.

**Test** `tests/bugs/report/untimed_end_gets_an_all_clear.py`.
