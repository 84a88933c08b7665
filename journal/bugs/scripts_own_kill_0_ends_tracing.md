# A script's own `kill 0` ended the tracing of later launches

**Found by** An independent test of the new handling of signals.

**How it showed** Launches from 15 s later on had no trace, and nothing said so.

**Cause** Any SIGTERM to `run` was taken for the job's end.

**Fix** One from the command's own process is not. One from a subshell, or any other descendant, still is.

**Test** `scripts_own_kill_0_ends_tracing.py`.
