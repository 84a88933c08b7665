#!/usr/bin/python3
"""One step of srun is split into two traces without a step, if its hosts call their master by two names.

Promise: L3, each launch gets its own trace.
Trigger: the master's own ranks have its host name in MASTER_ADDR, and the others the name of its fast interface.
CONTROL=1 gives all the first.
Cause: two unrelated names of a master were taken for proof of two launches.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps


def scenario(site):
    site.must("echo 192.0.2.10 ib-n0 >> hosts")
    site.start_slurm()
    Path("task").write_text(f"""export RANK=$SLURM_PROCID WORLD_SIZE=2 MASTER_PORT=29500 TORCHELASTIC_RUN_ID=none
        export MASTER_ADDR={"n0" if CONTROL else "ib-n0"}
        [ $RANK = 0 ] && MASTER_ADDR=$(hostname)
        COUNTS=$PWD/count exec ./stepper 20 50""")
    job = site.sbatch("-N2", "$L run --out t.lag -- srun sh task")
    need(site.job_ends(job) and site.whole_steps("count", 2) == 20, "the job did not run")
    print(Path("job.out").read_text())
    saved = saved_steps(site)
    return saved == {"t.lag": 20}, f"expected one trace of 20 steps; came {saved}"


main(scenario, hosts=2)
