# With all long-lived stores out of reach, a job got no file

**Found by** an independent test of the stores and the operator's tools.

**How it showed** `run --out` wrote nothing, though it had 84 steps' rows.

**Cause** The writer threw if no store answered.

**Fix** It writes the file from the rows. The earlier steps are an `out_of_reach` gap, and the printed command completes
it later.

**Test** `tests/bugs/salvage/all_stores_out_leaves_no_trace_file.py`, and
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
