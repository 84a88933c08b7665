# Where Slurm tracks processes by cgroup, a program that outlived SIGTERM left no trace

**Found by** An independent test of `laggard run`.

**How it showed** At the time limit there was neither a trace nor kept rows by SIGKILL.

**Cause** The hosts assumed that a batch system signals every process. Slurm's `proctrack/cgroup` signals only each
step's tasks (`proctrack_p_signal` in `proctrack_cgroup.c`), and `proctrack/pgid` only the task's group. The supervisor
is neither, and took the SIGTERM that its parent passed on for a launcher's. Only `proctrack/linuxproc`, which the tests
use, signals all.

**Fix** In a batch job the first `laggard host` passes SIGTERM on as it is. If all hosts have it and the coordinator is
gone, they end the run as before.

A script that traps SIGTERM keeps the coordinator alive, and it gets no signal at all. So a host that has had SIGTERM
now says so, and the coordinator asks `squeue` whether the job is `COMPLETING`. Trusting the hosts alone would have
ended the trace at a mere warning, such as `--signal=TERM@120`.

**Test** `no_trace_at_time_limit_with_cgroups.py` and `no_trace_at_time_limit_with_a_trap.py`. Both send the signals
themselves; the cgroup plugin was read, and not run.
