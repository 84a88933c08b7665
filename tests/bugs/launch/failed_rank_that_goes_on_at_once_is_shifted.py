#!/usr/bin/python3
"""Each task of an srun runs three cases in turn, without MPI. One rank's first case fails before it records, and it
goes straight on. Its second case is saved in the first case's trace, and its third in the second's.

No design can save the later cases apart. The script checks that each reader names exactly the rank that is of another
case, and says nothing of a sound trace.
Trigger: rank 2 lacks the input of the first case. CONTROL=1 gives it that.
"""
from pathlib import Path

from lib.batch_jobs import cases_and_marks, what_run_said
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
    came = {name: cases_and_marks(site, name) for name in ("t.lag", "t.launch2.lag")}
    mark = None if CONTROL else "rank 2"
    expected = {name: ({0: case, 1: case, 2: case + (not CONTROL), 3: case}, {mark})
                for case, name in enumerate(came, 1)}
    is_told = ("of rank 2 differ" in " ".join(Path("job.out").read_text().split())) != CONTROL
    return came == expected and is_told, f"expected these cases by rank, and marks: {expected}; came {came}, {is_told}"


main(scenario, hosts=4)
