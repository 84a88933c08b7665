#!/usr/bin/python3
"""In a job with --no-kill from which Slurm has taken a node, a later `laggard run` gets no trace, though its program
runs on the nodes that are left.

Promise: L6, losing a host without ranks costs no step.
Trigger: n3 is marked down before `run` starts, as in a script that retries. CONTROL=1 keeps it.
Cause: the tracer's step asks for SLURM_JOB_NUM_NODES nodes, which still counts the lost one, so it never starts.
"""
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N4 --ntasks-per-node=2 --no-kill", "touch up; until [ -e go ]; do sleep 0.1; done\n"
                      "COUNTS=$PWD/count $L run --out t.lag -- srun -N3 -n6 ./stepper 50 100")
    need(until(Path("up").exists, 30), "no job started")
    site.must("touch go" if CONTROL else "scontrol update nodename=n3 state=down reason=lost; touch go")
    need(site.job_ends(job) and site.whole_steps("count", 6) == 50, "the program did not run")
    print(what_run_said("job.out"))
    came = site.saved("t.lag")
    return came == 50, f"expected 50 saved steps; came {came}"


main(scenario, hosts=4)
