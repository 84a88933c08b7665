#!/usr/bin/python3
"""Two torchrun jobs of one size, each on two hosts of its own, are saved crosswise: each trace has ranks 0-1 of one job
and ranks 2-3 of the other, with no gap and no warning. They have different masters, commands and Slurm steps. Both jobs
are perfectly even, and `run` answers that one host is slow.

Promise: B5, exact values; L3, each launch gets its own trace; L12; CHANGELOG.md, "Two `torchrun` at once are neither
mixed nor refused".
Trigger: `srun -w n0,n1 torchrun --rdzv-id $SLURM_JOB_ID --master-addr n0 ... a & srun -w n2,n3 torchrun --rdzv-id
$SLURM_JOB_ID --master-addr n2 ... b & wait`, both on the default port. The workers of n1 and n2 load a second longer.
CONTROL=1 gives the second job another port.
Cause: a launch's name left out MASTER_ADDR, and the coordinator filled the first launch of a name with any host.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main, need
from lib.batch_jobs import slowest, torchrun


def scenario(site):
    site.build("train", STEPPER.replace("1000LL * (1000 * (laggard_rank() + 1) + step)", "1000000LL * atoi(argv[2])"))
    site.start_slurm()
    Path("worker").write_text("""touch up.$(hostname)
        for try in $(seq 600); do [ $(ls up.* | wc -l) = 4 ] && break; sleep 0.05; done
        case $(hostname) in n1|n2) sleep 1;; esac
        exec ./train 40 $1""")
    Path("node").write_text(f"exec {torchrun()} --nnodes 2 --node-rank $SLURM_PROCID --rdzv-id $SLURM_JOB_ID "
                            "--master-addr $1 --master-port $2 --nproc-per-node 2 --no-python sh worker $3\n")
    Path("script").write_text(f"""
        COUNTS=$PWD/a srun -N2 -n2 -w n0,n1 sh node n0 29500 20 &
        COUNTS=$PWD/b srun -N2 -n2 -w n2,n3 sh node n2 {29500 + CONTROL} 80 &
        wait""")
    job = site.sbatch("-N4", "$L run --out t.lag -- bash script")
    need(site.job_ends(job) and site.whole_steps("a", 4) == site.whole_steps("b", 4) == 40, "the jobs did not run")
    print(Path("job.out").read_text())
    steps = [slowest(site, trace).get(10, {}) for trace in Path().glob("*.lag")]
    came = sorted([step.get(rank, 0) // 10**6 for rank in range(4)] for step in steps)
    expected = [[20] * 4, [80] * 4]
    return came == expected, f"expected two traces whose ranks took {expected} ms in step 10; came {came}"


main(scenario, hosts=4)
