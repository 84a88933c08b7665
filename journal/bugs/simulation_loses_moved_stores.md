# A simulation whose three stores had all moved got no file

**Found by** a lead from an independent test of the stores.

**How it showed** Each long-lived store was replaced during `simulate --cluster --out`. Every step was saved, but the writer and the
printed command asked the first addresses. An aggregator that restarted would have too.

**Cause** [The fix for `run`](moved_stores_leave_no_trace_file.md) lies in its supervisors, and `simulate` and `replay` have none.

**Fix** Whoever tends a recording on others' stores asks them five times a second where they are, and rewrites its cluster file.

**Test** `test_a_simulation_gets_its_file_after_all_three_stores_have_moved` in `tests/test_stores.py`.
