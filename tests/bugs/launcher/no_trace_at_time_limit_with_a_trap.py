#!/usr/bin/python3
"""Where Slurm tracks processes by cgroup, a script that traps SIGTERM leaves no trace if its ranks go on too.

Trigger: as in no_trace_at_time_limit_with_cgroups.py, but bash lives on, and so does `run`, which gets no signal. The
tasks get one SIGTERM as a mere warning, as from `--signal=TERM@120`, which must end nothing. They get another when
the job is cancelled. The step daemons are held, and this script sends the signals as proctrack/cgroup would.
CONTROL=1 sends the second to every process, as proctrack/linuxproc does.
"""
import signal
import time
from pathlib import Path

from lib_launcher import CONTROL, KILL_WAIT, main, need, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N3 --ntasks-per-node=2",
                      "trap : TERM; COUNTS=$PWD/count $L run --out tide.lag -- srun ./stepper 100000 100 stay")
    need(until(lambda: site.whole_steps("count", 6) > 30, 40), "the job did not run")
    daemons, tasks, everyone = step_daemons()
    send(daemons, signal.SIGSTOP)
    send(tasks, signal.SIGTERM)
    time.sleep(20)
    steps = site.whole_steps("count", 6)
    site.must(f"scancel {job}")
    send(everyone if CONTROL else tasks, signal.SIGTERM)
    until(Path("tide.lag").exists, KILL_WAIT)
    send(everyone, signal.SIGKILL)
    saved = site.saved("tide.lag")
    return saved >= steps, f"expected a trace with the {steps} steps before the job was cancelled; came {saved}"


main(scenario, hosts=3)
