#!/usr/bin/python3
"""A rank whose first case fails before it records is a turn ahead, so the job's launches mix two cases each. On
long-lived stores each stays an ended run that every reader takes for right.

Trigger: rank 2 lacks the input of the first case, in a job with --cluster. CONTROL=1 gives it that.
"""
from pathlib import Path

from lib.batch_jobs import cases_and_marks, what_run_said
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
    came = {run: cases_and_marks(site, f"{run} --cluster stores.json") for run in ("tide", "tide.launch2")}
    mark = None if CONTROL else "rank 2"
    expected = {run: ({0: case, 1: case, 2: case + (not CONTROL), 3: case}, {mark}) for case, run in enumerate(came, 1)}
    return came == expected, f"expected these cases by rank, and marks: {expected}; came {came}"


main(scenario, hosts=4)
