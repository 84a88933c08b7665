#!/usr/bin/python3
"""Two torchrun jobs on hosts of their own are still saved crosswise, if each master calls itself localhost.

Promise: B5, exact values; L3, each launch gets its own trace; L12, launches that cannot be told apart are refused.
Trigger: as in two_torchruns_on_different_hosts_are_mixed, but each first host has `--master-addr localhost`, and the
workers of n1 and n2 load 7 s longer. CONTROL=1 gives the masters their names.
Cause: `localhost` as a master told two jobs' hosts apart from nobody, and their steps were not noted.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main, need
from lib.batch_jobs import slowest, torchrun


def scenario(site):
    site.build("train", STEPPER.replace("1000LL * (1000 * (laggard_rank() + 1) + step)", "1000000LL * atoi(argv[2])"))
    site.start_slurm()
    Path("worker").write_text("""touch up.$(hostname)
        for try in $(seq 600); do [ $(ls up.* | wc -l) = 4 ] && break; sleep 0.05; done
        case $(hostname) in n1|n2) sleep 7;; esac
        exec ./train 120 $1""")
    Path("node").write_text(f"""master=$1; [ $SLURM_PROCID = 0 ] && master={"$1" if CONTROL else "localhost"}
        exec {torchrun()} --nnodes 2 --node-rank $SLURM_PROCID --rdzv-id $SLURM_JOB_ID --master-addr $1 \
          --nproc-per-node 2 --no-python env MASTER_ADDR=$master sh worker $2""")
    Path("script").write_text("""
        COUNTS=$PWD/a srun -N2 -n2 -w n0,n1 sh node n0 70 &
        COUNTS=$PWD/b srun -N2 -n2 -w n2,n3 sh node n2 80 &
        wait""")
    job = site.sbatch("-N4", "$L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("a", 4) == site.whole_steps("b", 4) == 120, "the jobs did not run")
    print(Path("job.out").read_text())
    steps = [slowest(site, trace).get(10, {}) for trace in Path().glob("*.lag")]
    came = sorted([step.get(rank, 0) // 10**6 for rank in range(4)] for step in steps)
    return came in ([], [[70] * 4, [80] * 4]), f"expected ranks of one job in each trace, or a refusal; came {came} ms"


main(scenario, hosts=4)
