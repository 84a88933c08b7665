#!/usr/bin/python3
"""A script runs one launch on three nodes and then gives two of them back, by the recipe in Slurm's FAQ. All of that
launch's open block becomes a gap, though every rank had finished.

Promise: G1 and docs/cluster.md, a host whose ranks have ended may leave, and "under `laggard run` you need do nothing".
Trigger: `scontrol update NumNodes=1` follows `srun`. CONTROL=1 waits for the launch's trace in between.
Cause: Slurm kills the tracer on those nodes with SIGKILL. `srun` returns before their rows are saved or sealed.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until

STEPS = 50


def scenario(site):
    site.start_slurm()
    Path("script").write_text(f"srun ./stepper {STEPS} 100\n"
                              + "until [ -e t.lag ]; do sleep 0.1; done\n" * CONTROL
                              + "scontrol update JobId=$SLURM_JOB_ID NumNodes=1\n")
    site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash -e script")
    need(until(Path("t.lag").exists, 90), "no trace was written")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came == {"t.lag": STEPS}, f"expected {STEPS} steps; came {came}"


main(scenario, hosts=3)
