# The first `status` after a root went silent said that it was recording

**Found by** an independent test of the stores and the operator's tools.

**How it showed** 15 s after a job was suspended, `status` exited with 0.

**Cause** A store doubts a root only when asked, and answered before the doubt was settled.

**Fix** Reports say which roots are in doubt, and `status` and `runs` ask again until none is. That costs some 40 ms
with an idle root, and 0.8 s once with a silent one.

**Test** `tests/bugs/stores/status_calls_a_stopped_job_recording.py`.
