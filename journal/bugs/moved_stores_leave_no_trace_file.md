# A job whose three stores had all moved got no file

**Found by** an independent test of the stores and the operator's tools.

**How it showed** Every step was saved, but the writer and the printed command asked the first addresses.

**Cause** The watchers followed each move, and kept it to themselves.

**Fix** They put it in the assignment. From there it reaches the cluster file, the roles and the writer.

**Test** `tests/bugs/salvage/moved_stores_leave_no_trace_file.py`.
