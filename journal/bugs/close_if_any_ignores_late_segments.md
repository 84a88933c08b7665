# `close --rows --if-any` leaves out segments that came after an earlier `close`

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A run was closed before its agents had sealed their rows. Later all ranks' segments were on the
stores. The form of `close` that `run` prints wrote 8 to 24 of 500 steps, with status 0 and no warning, and said that
the run takes no more rows. Without `--rows DIR --if-any` it wrote all 500, as docs/stores.md promises. 5 of 5.

**Cause** `Completer::complete` (src/salvage/completion.cc) gathers the segments of an ended run only if
`has_given_rows_`, also if that end is CLOSED.

**Fix** `close` gathers the segments of an ended run whether or not rows were given.

**Test** `tests/bugs/salvage/close_if_any_ignores_late_segments.py`.
