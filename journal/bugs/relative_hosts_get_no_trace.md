# Hosts that were chosen by position, as in `-H +n0`, got no trace

**Found by** An independent test of the fixes to `laggard run`, which had caused it.

**How it showed** The tracer's mpirun failed.

**Cause** The programs' hosts were joined in a list, without the file that they refer to.

**Fix** Such options are passed on as they are.

**Test** `relative_hosts_get_no_trace.py`.
