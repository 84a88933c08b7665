#!/usr/bin/python3
"""A batch job that a rank of another job has submitted, as a model does to go on from its checkpoint, gets no trace.
`run` says that "the launcher goes inside", where it already is.

Promise: L3, each launch gets its trace; docs/running.md, "A Slurm batch script".
Trigger: rank 0 of an srun of six tasks calls sbatch. CONTROL=1 has the batch script call it.
Cause: `once_on_each_host` takes the inherited SLURM_STEP_NUM_TASKS for a sign that `run` is itself one of many tasks.
"""
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    Path("next.sh").write_text("#!/bin/bash\n$L run --out t.lag -- srun ./stepper 30 50 && touch done")
    submit = "sbatch -o next.out -N3 -n6 next.sh"
    site.sbatch("-N3 -n6", submit if CONTROL else f"srun sh -c '[ $SLURM_PROCID != 0 ] || {submit}'")
    need(until(Path("done").exists, 60), "the second job did not run")
    print(what_run_said("next.out"))
    came = site.saved("t.lag")
    return came == 30, f"expected 30 saved steps; came {came}"


main(scenario, hosts=3)
