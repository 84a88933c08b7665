# Stale kept rows keep a whole run open

**Found by** an independent test of the core, by a model.

**How it showed** An agent was restarted in an outage of the stores, and left its running rank's steps in `--rows`. That
rank later finished, and all of it was saved. `close --rows` then left the run open with a warning, though it had every
step. Where other ranks had died, it also said that the trace lacked its last steps.

**Cause** `may_go_on` (`src/salvage/salvage.cc`) counts a rank that ran when it was sealed, even if the log has its end.

**Fix** A copy of a rank whose end is in the log's roll counts as final.

**Test** `tests/bugs/salvage/stale_kept_rows_keep_a_whole_run_open.py`.
