# Outside a batch job, the command waits for as long as a file of the tracer's hangs

**Found by** A comparison of the manual with the promises.

**How it showed** With a cluster file that took 6 s to read, the command started after 7 s.

**Cause** There `run` must refuse if the tracer cannot start, so it waits for its checks. A batch job
[does not](slow_tracer_holds_up_the_command.md).

**Still open** Until a file answers, a good one looks like a bad one, so the command cannot both start at once and be
refused. Starting it after 1 s [was tried](../../experiments/launches-and-signals): with a bad file it then ran untraced,
where `run` now refuses. Ctrl-C ends the wait.

**Test** `hung_file_holds_up_the_command.py`, which is expected to fail.
