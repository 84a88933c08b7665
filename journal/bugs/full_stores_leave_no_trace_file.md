# Full long-lived stores left a job without its file

**Found by** an independent test of the stores and the operator's tools.

**How it showed** `run --out` offered its rows only to the full stores, and wrote nothing.

**Cause** Stores that serve were taken to be able to save, and there was no second way.

**Fix** Stores report failing writes. Whatever keeps them from taking the rows, beforehand or in the attempt, the file
is then made in a copy.

**Test** `tests/bugs/salvage/full_stores_leave_no_trace_file.py`, and
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
