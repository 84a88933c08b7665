#!/usr/bin/python3
"""One torchrun job is split into two traces without a step, if its hosts differ in their commands and in their names
for the master. Release 1.4.0 traces it.

Promise: L3, each launch gets its own trace.
Trigger: each host has an srun and an argument of its own, and n1 calls the master by its second network. CONTROL=1
gives both the master's host name.
Cause: names of masters were compared by their spelling.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, torchrun


def scenario(site):
    site.must("./rsh n0 ip address add 192.0.2.110/24 dev eth0; echo 192.0.2.110 fast-a >> hosts")
    site.must("mkdir -p met/n0:29500; ln -s n0:29500 met/fast-a:29500")  # Where the stand-ins for torchrun meet.
    site.start_slurm()
    Path("node").write_text(f"""[ $SLURM_LOCALID = 0 ] || exit 0
        exec {torchrun()} --nnodes 2 --node-rank $1 --master-addr $2 --rdzv-id $SLURM_JOB_ID \
          --nproc-per-node 1 --no-python ./stepper 30 10$1""")
    Path("script").write_text(f"""srun --overlap --mem=0 -N1 -n2 -O -w n0 sh node 0 n0 &
        srun --overlap --mem=0 -N1 -n2 -O -w n1 sh node 1 {"n0" if CONTROL else "fast-a"}; wait""")
    job = site.sbatch("-N2", "COUNTS=$PWD/count $L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("count", 2) == 30, "the job did not run")
    print(Path("job.out").read_text())
    saved = saved_steps(site)
    return saved == {"t.lag": 30}, f"expected one trace of 30 steps; came {saved}"


main(scenario, hosts=2)
