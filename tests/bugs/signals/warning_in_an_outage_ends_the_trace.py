#!/usr/bin/python3
"""All hosts get SIGTERM as a mere warning while two stores are paused and Slurm does not answer. The trace ends there,
though the stores come back and the job runs on.

Promise: B7, nothing is lost silently; L4.
Trigger: two stores are paused from just before the warning until a trace is written. CONTROL=1 pauses none.
Cause: the job may be about to be killed, and only an end got the unsaved rows on disk in time.
"""
import shutil
import signal
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    site.must("mkdir slow; echo 0 > delay")
    Path("slow/squeue").write_text(f'#!/bin/sh\nsleep $(cat {site.folder}/delay)\nexec {shutil.which("squeue")} "$@"\n')
    Path("slow/squeue").chmod(0o755)
    Path("rank").write_text("trap '' TERM; exec ./stepper 450 100 stay")
    job = site.sbatch("-N3", "trap : TERM; PATH=$PWD/slow:$PATH COUNTS=$PWD/count $L run --out t.lag -- srun sh rank")
    need(until(lambda: site.whole_steps("count", 3) > 30 and len(site.roles("agent")) == 3, 40), "the job did not run")
    send(paused := [] if CONTROL else site.roles("store")[:2], signal.SIGSTOP)
    Path("delay").write_text("1000")
    due = site.whole_steps("count", 3) + 100
    send(step_daemons()[1], signal.SIGTERM)
    until(Path("t.lag").exists, KILL_WAIT)
    interim = site.saved("t.lag")  # The job's trace, had it been killed.
    send(paused, signal.SIGCONT)
    need(site.job_ends(job) and site.whole_steps("count", 3) == 450, "the job did not go on")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return (interim >= due and came == {"t.lag": 450},
            f"expected a trace of {due} steps in time, and then one of 450; came {interim}, and {came}")


main(scenario, hosts=3)
