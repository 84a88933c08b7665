#!/usr/bin/python3
"""If squeue is slow, a script that traps SIGTERM leaves no trace where Slurm tracks processes by cgroup.

Trigger: as in no_trace_at_time_limit_with_a_trap.py, but squeue takes 8 s at the warning, which must end nothing, and
never answers once the job is cancelled. CONTROL=1 leaves squeue alone.
"""
import shutil
from pathlib import Path

from lib.launcher import CONTROL, main, warn_and_cancel


def scenario(site):
    site.start_slurm()
    site.must("mkdir slow; echo 0 > delay")
    Path("slow/squeue").write_text(f'#!/bin/sh\nsleep $(cat {site.folder}/delay)\nexec {shutil.which("squeue")} "$@"\n')
    Path("slow/squeue").chmod(0o644 if CONTROL else 0o755)
    return warn_and_cancel(site, "PATH=$PWD/slow:$PATH",
                           before_each=lambda is_end: Path("delay").write_text("1000" if is_end else "8"))


main(scenario, hosts=3)
