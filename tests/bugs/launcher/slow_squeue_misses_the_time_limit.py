#!/usr/bin/python3
"""If squeue is slow, a script that traps SIGTERM leaves no trace where Slurm tracks processes by cgroup.

Trigger: as in no_trace_at_time_limit_with_a_trap.py, but squeue takes 8 s at the warning, which must end nothing, and
never answers once the job is cancelled. CONTROL=1 leaves squeue alone.
"""
import shutil
import signal
import time
from pathlib import Path

from lib_launcher import CONTROL, KILL_WAIT, main, need, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    site.must("mkdir slow; echo 0 > delay")
    Path("slow/squeue").write_text(f'#!/bin/sh\nsleep $(cat {site.folder}/delay)\nexec {shutil.which("squeue")} "$@"\n')
    Path("slow/squeue").chmod(0o644 if CONTROL else 0o755)
    job = site.sbatch("-N3 --ntasks-per-node=2", "trap : TERM; PATH=$PWD/slow:$PATH COUNTS=$PWD/count "
                      "$L run --out tide.lag -- srun ./stepper 100000 100 stay")
    need(until(lambda: site.whole_steps("count", 6) > 30, 40), "the job did not run")
    daemons, tasks, everyone = step_daemons()
    send(daemons, signal.SIGSTOP)
    Path("delay").write_text("8")
    send(tasks, signal.SIGTERM)
    time.sleep(20)
    steps = site.whole_steps("count", 6)
    Path("delay").write_text("1000")
    site.must(f"scancel {job}")
    send(tasks, signal.SIGTERM)
    until(Path("tide.lag").exists, KILL_WAIT)
    send(everyone, signal.SIGKILL)
    saved = site.saved("tide.lag")
    return saved >= steps, f"expected a trace with the {steps} steps before the job was cancelled; came {saved}"


main(scenario, hosts=3)
