# A subshell's `kill 0` ended the tracing of later launches

**Found by** A reading of the first round of fixes.

**How it showed** Launches from 15 s later on had no trace, and nothing said so.

**Cause** Only a SIGTERM from the command's own process was told from the job's end.

**Fix** One from any of its descendants is. So is one for the whole group whose sender is gone when `run` looks, as a
subshell soon is and no batch system's daemon. If that was an outsider after all, its SIGKILL for the group misses the
tracer, which then finishes the trace. When a SIGTERM does end the tracing of a command that goes on, `run` says so.

**Test** `subshells_kill_0_ends_tracing.py`, which failed before, and an independent `kill_0_from_a_child_ends_tracing.py`.
