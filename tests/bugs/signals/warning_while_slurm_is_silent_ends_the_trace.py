#!/usr/bin/python3
"""All hosts get SIGTERM as a mere warning while Slurm does not answer. The trace ends there, though the job runs on.

Promise: B7, nothing is lost silently; L4.
Trigger: squeue hangs from the warning on. CONTROL=1 sends no warning.
Cause: without an answer, the coordinator took a signal that most hosts had had for the job's end.
"""
import shutil
import signal
from pathlib import Path

from lib.batch_jobs import saved_steps
from lib.launcher import CONTROL, main, need, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    site.must("mkdir slow; echo 0 > delay")
    Path("slow/squeue").write_text(f'#!/bin/sh\nsleep $(cat {site.folder}/delay)\nexec {shutil.which("squeue")} "$@"\n')
    Path("slow/squeue").chmod(0o755)
    job = site.sbatch("-N3", "trap : TERM; PATH=$PWD/slow:$PATH COUNTS=$PWD/count "
                      "$L run --out t.lag -- srun ./stepper 300 100 stay")
    need(until(lambda: site.whole_steps("count", 3) > 30 and len(site.roles("agent")) == 3, 40), "the job did not run")
    if not CONTROL:
        Path("delay").write_text("1000")
        send(step_daemons()[1], signal.SIGTERM)
    need(site.job_ends(job) and site.whole_steps("count", 3) == 300, "the job did not go on")
    print(Path("job.out").read_text())
    came = saved_steps(site)
    return came == {"t.lag": 300}, f"expected one trace of 300 steps; came {came}"


main(scenario, hosts=3)
