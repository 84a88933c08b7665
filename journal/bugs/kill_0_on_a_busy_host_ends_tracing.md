# On a very busy host, a subshell's `kill 0` could still end the tracing of later launches

**Found by** One failure of [the earlier test](subshells_kill_0_ends_tracing.md), at idle priority beside a full build.

**Cause** A SIGTERM whose sender was gone counted as the script's own only if the witness in its group told of it, from the same
sender. A witness without a core fails that in three ways: it has not started yet, it does not answer within 1 s, or
two signals wait for it and become one. Which of these that run met is not known. Stopping the witness gives the same loss.

**Fix** The burden of proof is reversed. Such a signal is an outsider's only if the witness was there, answers, and has had no SIGTERM.

**Test** `kill_0_on_a_busy_host_ends_tracing.py`, which failed before.
