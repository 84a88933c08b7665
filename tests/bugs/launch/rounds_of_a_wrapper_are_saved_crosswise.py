#!/usr/bin/python3
"""Each rank's wrapper runs a program twice. The two traces are saved crosswise, with no gap and no warning: each has
rank 0 of one round and rank 1 of the other.

Promise: B5, exact values; L3, each launch gets its own trace.
Trigger: rank 0 has one more argument in the first round, and rank 1 starts 2 s later. CONTROL=1 leaves that argument
out.
Cause: the coordinator preferred a later launch with the same command to the first that lacked the ranks.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main, need
from lib.batch_jobs import slowest


def scenario(site):
    site.build("model", STEPPER.replace("(1000 * (laggard_rank() + 1) + step)", '1000 * atoi(getenv("MS"))'))
    site.start_slurm()
    Path("task").write_text(f"""if [ $SLURM_PROCID = 0 ]; then more={"" if CONTROL else "verbose"}; else sleep 2; fi
        MS=20 ./model 20 10 $more
        MS=80 COUNTS=$PWD/count ./model 20 10""")
    job = site.sbatch("-N2", "$L run --out t.lag -- srun sh task")
    need(site.job_ends(job) and site.whole_steps("count", 2) == 20, "the job did not run")
    print(Path("job.out").read_text())
    steps = [slowest(site, trace).get(10, {}) for trace in sorted(Path().glob("*.lag"))]
    came = [[step.get(rank, 0) // 10**6 for rank in range(2)] for step in steps]
    expected = [[20, 20], [80, 80]]
    return came == expected, f"expected two traces whose ranks took {expected} ms in step 10; came {came}"


main(scenario, hosts=2)
