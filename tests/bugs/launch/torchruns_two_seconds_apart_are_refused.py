#!/usr/bin/python3
"""Two torchrun jobs get no trace, though they have hosts and Slurm steps of their own and start 2 s apart.

Promise: L3, each launch gets its own trace.
Trigger: both have one run id, port and command, and each first host has `--master-addr localhost`. CONTROL=1 gives
the masters their names.
Cause: namesakes were told apart by their masters alone, and `localhost` tells nothing.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, torchrun


def scenario(site):
    site.start_slurm()
    Path("node").write_text(f"""master=$1; [ $SLURM_PROCID = 0 ] && master={"$1" if CONTROL else "localhost"}
        exec {torchrun()} --nnodes 2 --node-rank $SLURM_PROCID --rdzv-id $SLURM_JOB_ID --master-addr $1 \
          --nproc-per-node 1 --no-python env MASTER_ADDR=$master ./stepper 50 100""")
    Path("script").write_text("""
        COUNTS=$PWD/a srun -N2 -n2 -w n0,n1 sh node n0 &
        until [ -s a.0 -a -s a.1 ]; do sleep 0.05; done; sleep 2
        COUNTS=$PWD/b srun -N2 -n2 -w n2,n3 sh node n2
        wait""")
    job = site.sbatch("-N4", "$L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("a", 2) == site.whole_steps("b", 2) == 50, "the jobs did not run")
    print(Path("job.out").read_text())
    saved = saved_steps(site)
    return list(saved.values()) == [50, 50], f"expected two traces of 50 steps; came {saved}"


main(scenario, hosts=4)
