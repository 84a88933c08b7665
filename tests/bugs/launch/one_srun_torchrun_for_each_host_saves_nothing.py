#!/usr/bin/python3
"""A torchrun job that is started with one `srun` for each host has no step saved: each host becomes a launch of its
own that lacks the other's ranks, so all steps of both traces are gaps.

Promise: L3, each launch and torchrun attempt gets its own trace; docs/running.md, "torchrun identif[ies its] launches".
Trigger: `for i in 0 1; do srun -N1 -w n$i torchrun --nnodes 2 --node-rank $i --master-addr n0 ... & done; wait`, with
torchrun's default rendezvous, whose TORCHELASTIC_RUN_ID is `none`. CONTROL=1 starts both with one `srun`.
Cause: without a run id, the launch took its name from SLURM_STEP_ID, and each host had another.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, torchrun, what_run_said


def scenario(site):
    site.start_slurm()
    Path("node").write_text(f"exec {torchrun()} --nnodes 2 --node-rank ${{1:-$SLURM_PROCID}} --master-addr n0 "
                            "--nproc-per-node 2 --no-python ./stepper 30 100\n")
    Path("script").write_text("srun -N2 -n2 sh node\n" if CONTROL else
                              "for i in 0 1; do srun -N1 -n1 -w n$i sh node $i & done; wait\n")
    job = site.sbatch("-N2", "COUNTS=$PWD/count $L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("count", 4) == 30, "the job did not run")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came == {"t.lag": 30}, f"expected one trace with 30 saved steps; came {came}"


main(scenario, hosts=2)
