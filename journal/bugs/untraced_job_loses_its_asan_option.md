# A batch job that ran untraced lost its own `verify_asan_link_order=0`

**Found by** An independent test of the second round of fixes.

**How it showed** Its sanitized program aborted.

**Cause** [The fix for chained jobs](chained_jobs_grow_their_variables.md) dropped that from `run`'s own environment,
which an untraced command gets.

**Fix** `run` leaves its environment alone, and adds nothing that is there already.

**Test** `untraced_job_loses_its_asan_option.py`, which failed before.
