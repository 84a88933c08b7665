#!/usr/bin/python3
"""A rank whose first case fails before it records is a turn ahead, so the job's launches mix two cases each. A file of
such a launch is renamed to T.lag.mixed. On long-lived stores it stays an ended run that every reader takes for right.

Promise: B5, the ten slowest are exact; CHANGELOG.md, such a rank "no longer leaves mixed traces that pass for right".
Trigger: rank 2 lacks the input of the first case, in a job with --cluster. CONTROL=1 gives it that.
Cause: set_trace_aside renames only a file. Nothing marks the run on the stores, and `run` still says that they hold it.
"""
import json
from pathlib import Path

from lib.batch_jobs import slowest, what_run_said
from lib.launcher import CONTROL, STEPPER, main, need, until


def scenario(site):
    site.start_slurm()
    site.must("$L new-cluster stores.json --stores head:7000,head:7001,head:7002")
    for index in range(3):
        site.start(f"$L store --cluster stores.json --index {index} --data store{index}")
    need(until(lambda: site.sh("$L runs --cluster stores.json")[1].count("serving") == 3, 30), "no stores")
    site.build("model", STEPPER.replace("1000LL *", "1000LL * atoi(argv[3]) *"))
    site.must("touch input{1,2,3}.{0,1,2,3}" + ("" if CONTROL else "; rm input1.2"))
    Path("rank").write_text("""for case in 1 2 3; do
        ./model 20 100 $case < input$case.$SLURM_PROCID
        touch done$case.$SLURM_PROCID
        done""")
    job = site.sbatch("-N4 -n4", "$L run --cluster stores.json --run tide -- srun bash rank")
    need(site.job_ends(job) and Path("done3.2").exists(), "the job did not run")
    print(what_run_said("job.out"))
    listed = map(json.loads, site.must("$L runs --json --cluster stores.json").splitlines())
    came = {}
    for run in (line["run"] for line in listed if "run" in line):
        source = f"{run} --cluster stores.json"
        status, said = site.sh(f"$L report {source}")
        if status == 0 and "mixed" not in said:
            came[run] = {rank: ns // (1_000_000 * (rank + 1)) for rank, ns in slowest(site, source).get(0, {}).items()}
    return (all(len(set(cases.values())) < 2 for cases in came.values()),
            f"expected no unmarked run with ranks of two cases; came these cases by rank: {came}")


main(scenario, hosts=4)
