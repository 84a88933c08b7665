# Rows that came after a run's end on long-lived stores were lost

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** `close --rows` said that it had used the rows, and the trace had none of them.

**Cause** An end is final, and salvage was content with any. It also saved one with the rows of only some hosts, or of
none.

**Fix** Kept rows end a run on long-lived stores only if all ranks' have come. Otherwise the file is made in a copy, and
the run stays open. If `close` has ended it meanwhile, the copy leaves that end out, so the file still gets the rows.
Without `--out` that is an error. Rows that a root has given up at the deadline are [another matter](host_that_returns_after_a_deadline_fills_no_gap.md).

A job without `--out` whose rows have not all come prints a command that names a file, since no other could work.

**Test** `tests/bugs/salvage/late_rows_are_lost.py`, and `tests/bugs/salvage/every_ending_keeps_its_windows.py`.
