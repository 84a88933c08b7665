#!/usr/bin/python3
"""Each task of an srun runs three cases in turn, without MPI. One rank's first case fails before it records, and it
goes straight on. Its second case is saved in the first case's trace, and its third in the second's, unmarked.

Promise: B5, the ten slowest are exact; L3, each launch gets its own trace.
Trigger: rank 2 lacks the input of the first case. CONTROL=1 gives it that.
Cause: `may_take` gives a ring to a launch that still runs, whatever its command, and nothing doubts that later.
"""
from pathlib import Path

from lib.batch_jobs import slowest, what_run_said
from lib.launcher import CONTROL, STEPPER, main, need


def scenario(site):
    site.start_slurm()
    site.build("model", STEPPER.replace("1000LL *", "1000LL * atoi(argv[3]) *"))
    site.must("touch input{1,2,3}.{0,1,2,3}" + ("" if CONTROL else "; rm input1.2"))
    Path("rank").write_text("""for case in 1 2 3; do
        ./model 20 100 $case < input$case.$SLURM_PROCID
        touch done$case.$SLURM_PROCID
        done""")
    job = site.sbatch("-N4 -n4", "$L run --out t.lag -- srun bash rank")
    need(site.job_ends(job) and Path("done3.2").exists(), "the job did not run")
    print(what_run_said("job.out"))
    came = {trace.name: {rank: ns // (1_000_000 * (rank + 1)) for rank, ns in slowest(site, trace).get(0, {}).items()}
            for trace in sorted(Path().glob("*.lag"))}
    return (all(len(set(cases.values())) < 2 for cases in came.values()),
            f"expected no trace with ranks of two cases; came these cases by rank: {came}")


main(scenario, hosts=4)
