#!/usr/bin/python3
"""Each task of an srun runs two cases in turn, without MPI. One rank's first case fails before it records, and it goes
straight on. All ranks run the second case, but that gets no step.

Promise: L3, each launch gets its own trace.
Trigger: rank 2 lacks the input of the first case. CONTROL=1 gives it that.
Cause: that rank's rows have gone into the first case's trace, and left its ring, before the others show the shift.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    site.must("touch input{80,20}.{0,1,2}" + ("" if CONTROL else "; rm input80.2"))
    Path("rank").write_text("for steps in 80 20; do ./stepper $steps 100 < input$steps.$SLURM_PROCID; done")
    job = site.sbatch("-N3 -n3", "COUNTS=$PWD/count $L run --out t.lag -- srun bash rank")
    need(site.job_ends(job) and site.whole_steps("count", 3) == 20, "the job did not run")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.launch2.lag") == 20, f"expected the second case's 20 steps; came {came}"


main(scenario, hosts=3)
