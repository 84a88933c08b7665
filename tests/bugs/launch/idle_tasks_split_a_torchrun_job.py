#!/usr/bin/python3
"""One torchrun job with an srun for each host is split into two traces without a step. Release 1.4.0 traces it.

Promise: L3, each launch gets its own trace.
Trigger: each srun has two tasks, of which only the first starts torchrun. With CONTROL=1 it has one.
Cause: a step with as many tasks as the job has agents is taken for the whole job, and different steps part launches.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, torchrun


def scenario(site):
    site.start_slurm()
    Path("node").write_text(f"""[ $SLURM_LOCALID = 0 ] || exit 0
        exec {torchrun()} --nnodes 2 --node-rank $1 --rdzv-id $SLURM_JOB_ID --master-addr n0 \
          --nproc-per-node 1 --no-python ./stepper 50 100""")
    Path("script").write_text(f"""for n in 0 1; do
        COUNTS=$PWD/count srun -N1 -n{1 if CONTROL else 2} -O -w n$n sh node $n &
        done; wait""")
    job = site.sbatch("-N2", "$L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("count", 2) == 50, "the job did not run")
    print(Path("job.out").read_text())
    saved = saved_steps(site)
    return saved == {"t.lag": 50}, f"expected one trace of 50 steps; came {saved}"


main(scenario, hosts=2)
