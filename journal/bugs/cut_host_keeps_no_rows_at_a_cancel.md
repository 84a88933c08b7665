# A cut-off host kept no rows when its job was cancelled

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** 0 of 100 steps.

**Cause** A launch without roles was rescued only once its processes had ended, and at SIGTERM the supervisor left
without waiting for that.

**Fix** It stays until the rows are kept, which is 15 s after the signal at the latest.

**Test** `launch/cut_host_keeps_no_rows_at_a_cancel`.
