# A supervisor that met a passing error deleted the rings of running ranks

**Found by** An independent test of `laggard run`.

**How it showed** With no port free for 2 s, the run had no trace, and `run` said that no process had recorded.

**Cause** The ring folder was removed by a destructor, which also runs on an exception. The error went to `/dev/null`.

**Fix** Only the orderly way out removes the folder. The error goes to `hosts.log`, and the user hears it, from the next
supervisor or when no host reports.

**Test** `failing_supervisor_deletes_live_rings.py`, and `test_rings_outlast_a_supervisor_that_cannot_start`.
