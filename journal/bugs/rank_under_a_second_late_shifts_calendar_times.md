# A rank that is under a second late shifts all calendar times

**Found by** an independent test of the core, by a model.

**How it showed** With no fault, one of two ranks started 0.8 s late and caught up. Every later window's `end_unix_ms`
was 0.7 s late. In other runs the ticks that followed were 0.9 s late.

**Cause** `time_steps` (`src/tree/root/block_manifest.cc`) counts the wait for a late rank into the first step only from
`kLateStartNs` on. Below that it dates the run's start back from that step's end by too short a length.

**Fix** The run's start is dated by its age at the first step's end, which takes in the lateness. The first step's length is as it was.

**Test** `tests/bugs/ends/rank_under_a_second_late_shifts_calendar_times.py`.
