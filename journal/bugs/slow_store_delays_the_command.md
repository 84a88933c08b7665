# One store behind a thin link held a job's command back

**Found by** an independent test of the mended stores and salvage.

**How it showed** The command waited until that store's list of 3,000 runs had arrived.

**Cause** The fix for [slow links](slow_link_cannot_read.md) made every look at the stores wait for arriving bytes.

**Fix** Only `runs`, `status` and `close` do. A job looks for one second.

**Test** `tests/bugs/launch/slow_store_delays_the_command.py`.
