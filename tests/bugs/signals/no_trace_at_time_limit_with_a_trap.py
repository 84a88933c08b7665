#!/usr/bin/python3
"""Where Slurm tracks processes by cgroup, a script that traps SIGTERM leaves no trace if its ranks go on too.

Trigger: as in no_trace_at_time_limit_with_cgroups.py, but bash lives on, and so does `run`, which gets no signal. The
tasks get one SIGTERM as a mere warning, as from `--signal=TERM@120`, which must end nothing. They get another when
the job is cancelled. The step daemons are held, and this script sends the signals as proctrack/cgroup would.
CONTROL=1 sends the second to every process, as proctrack/linuxproc does.
"""
from lib.launcher import CONTROL, main, warn_and_cancel


def scenario(site):
    site.start_slurm()
    return warn_and_cancel(site, signals_all=CONTROL)


main(scenario, hosts=3)
