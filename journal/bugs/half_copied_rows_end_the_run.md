# Rows that were still being copied ended the run on the stores for good

**Found by.** A review of every place that saves an end, and an independent test of the operator's tools.

**How it showed.** One kept ring was cut short. `close --rows` exited 0 without a warning, and ended the run on long-lived stores with
its last steps a gap. With the whole rows it then said that the run had already ended.

**Cause.** A rank's rows counted as present if their file existed.

**Fix.** They count only if an agent would read the file, by the agent's own check. Otherwise they are like absent rows: the run stays open, the
file is marked, and nothing is deleted. A ring that is damaged for good so leaves the run open until `close` ends it without rows.

**Test.** `tests/bugs/salvage/half_copied_rows_end_the_run.py`.
