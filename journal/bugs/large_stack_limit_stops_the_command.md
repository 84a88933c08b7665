# Where no thread could start, `run` refused to start the command

**Found by** An independent test of the first round of fixes.

**How it showed** With `ulimit -s` above `ulimit -v`, `run` said only "Resource temporarily unavailable". Release 1.2
ran the command, without a trace.

**Cause** The preparation had moved to a thread, and a thread's stack is as large as that limit.

**Fix** All of Laggard's threads take at most 8 MB, so such a job is now traced too. If there is still no thread to be
had, `run` prepares without one.

**Test** `large_stack_limit_stops_the_command.py`, which failed before.
