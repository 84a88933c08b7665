# Open MPI's rank file got no trace

**Found by** An independent test of `laggard run`.

**How it showed** With `-rf` alone, `run` said that nothing had recorded. With the file as a setting, the tracer's
`mpirun` failed.

**Cause** The tracer's `mpirun` knew none of the file's hosts, or got the file beside its own mapping.

**Fix** It takes the hosts from the file if no option names any, and never the file.

**Test** `rank_file_gets_no_trace.py`, which failed before.
