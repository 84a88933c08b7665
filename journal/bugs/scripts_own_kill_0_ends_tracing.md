# A script's own `kill 0` ended the tracing of later launches

**Found by** An independent test of the new handling of signals.

**How it showed** Launches from 15 s later on had no trace, and nothing said so.

**Cause** Any SIGTERM to `run` was taken for the job's end.

**Fix** One from the command's own process is not, nor [one from a descendant](subshells_kill_0_ends_tracing.md).

**Test** `scripts_own_kill_0_ends_tracing.py`.
