# `close --rows` wrote another job's trace

**Found by** an independent test of the stores and the operator's tools.

**How it showed** With a requeued job's folders it wrote that job's trace, and said that it had the kept rows.

**Cause** It was content with any end, and never compared identities.

**Fix** Copies of another identity than the rows' are left out before anything is read. `close` then refuses, and `run`
takes its rows alone. Plain `close` compares the identity in a job's cluster file too.

**Test** `tests/bugs/salvage/close_rows_gives_another_jobs_trace.py`, and
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
