#!/usr/bin/python3
"""If the tracer starts late on every host of a batch job, and the program is over by then, `run` returns at once and
there is no trace. With one host in time, it waits for the others.

Promise: L1, a command that starts ahead of the tracer loses no step; L8, a batch job waits until 55 s for its hosts.
Trigger: the tracer's tasks start 30 s late, for a program of 20 s. CONTROL=1 starts that of n0 in time.
Cause: only a host tells the coordinator how many were launched, so with none joined `absent_hosts` is zero, and
`has_heard_all_hosts` holds once `kFirstHostJoins` has passed.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("prolog").write_text(f'#!/bin/sh\nif [ "$SLURMD_NODENAME" != {"n0" if CONTROL else "none"} ] && '
                              '[ -z "$LAGGARD_RINGS" ]; then sleep 30; fi\n')
    Path("prolog").chmod(0o755)
    site.start_slurm(f"TaskProlog={site.folder}/prolog\n")
    job = site.sbatch("-N3 --ntasks-per-node=2", "COUNTS=$PWD/count $L run --out t.lag -- srun ./stepper 200 100")
    need(site.job_ends(job) and site.whole_steps("count", 6) == 200, "the job did not run")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.lag") == 200, f"expected 200 saved steps, as the hosts came 10 s after the command; came {came}"


main(scenario, hosts=3)
