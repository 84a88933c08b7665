#!/usr/bin/python3
"""If the tracer's step is killed between two launches of a script, it is never started again, and every later launch
has no trace. `run` and its coordinator are alive, and end with a good first trace and no word of the others. Only rank
0 says that its launch "may go untraced".

Promise: L7, killed roles restart; L3; docs/running.md, "A process of the tracer is killed: it is started again".
Trigger: after its first launch, the script clears away any numbered steps that are left, with `scancel JOB.N`.
CONTROL=1 leaves that out.
Cause: a dead host was started again only for a launch that the coordinator knew, and dead hosts tell of none.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, what_run_said


def scenario(site):
    site.start_slurm()
    Path("script").write_text(f"""
        srun ./stepper 20 50
        for try in $(seq 150); do [ -e t.lag ] || sleep 0.2; done; sleep 2
        {'true' if CONTROL else 'scancel'} $(squeue -s -h -j $SLURM_JOB_ID -o %i | grep '[0-9]$')
        sleep 5
        COUNTS=$PWD/count srun ./stepper 200 100""")
    job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(site.job_ends(job, 110) and site.whole_steps("count", 6) == 200, "the job did not run")
    print(what_run_said("job.out"))
    came, expected = saved_steps(site), {"t.lag": 20, "t.launch2.lag": 200}
    return came == expected, f"expected the saved steps {expected}; came {came}"


main(scenario, hosts=3)
