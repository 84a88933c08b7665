# A log that hangs is not shown while another run saves

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Syncs of one run's log hung on two stores. After 18 s `status` still exited with 0, and neither it nor
`runs` showed a problem. Without the second run both did.

**Cause** `Context::held_up_for` in src/store/context.h counts from the last write that ended, not from the start of the
oldest that has not.

**Fix** Only the end of the oldest write under way restarts the count. Counting from each write's own start was
rejected, since a crowded store's queue would then look like a hang. The verdict is the whole store's, so `status` also
fails for a run whose own log still works.

**Test** `tests/bugs/stores/hung_log_is_hidden_by_other_runs.py`.
