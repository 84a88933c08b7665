#!/usr/bin/python3
"""If a host's tracer is started again with an empty /dev/shm between two launches, the next launch vanishes without a
word, and the one after it gets its number. `run` reports a good job.

Promise: L3, each launch gets its own trace; B7, nothing is lost silently; L7, killed roles restart.
Trigger: after its first launch, the script tidies up: it cancels any steps that are left, and clears /dev/shm.
CONTROL=1 only cancels the steps.
Cause: the new supervisor gets its old seat and numbers its ring folders from the first again, while the coordinator
still gives that seat's first folder to the first launch.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    # Each host of the site has a /dev/shm of its own.
    Path("script").write_text(f"""
        await() {{ until [ -e $1 ]; do sleep 0.1; done; }}
        srun ./stepper 20 50
        await cancel; scancel $(squeue -s -h -j $SLURM_JOB_ID -o %i | grep '[0-9]$')
        await clear; {'' if CONTROL else 'srun -n3 --ntasks-per-node=1 find /dev/shm -mindepth 1 -delete'}
        COUNTS=$PWD/count srun ./stepper 100 50
        await go; srun ./stepper 30 50""")
    job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(until(lambda: Path("t.lag").exists() and not site.roles("agent", "store"), 40), "there is no first trace")
    old = set(site.roles("host"))
    Path("cancel").touch()
    need(until(lambda: not old & set(site.roles("host")), 20), "the tracer's step did not end")
    Path("clear").touch()
    need(until(lambda: len(site.roles("host")) == 6, 30), "the tracer was not started again")
    Path("go").touch()
    need(site.job_ends(job, 90) and site.whole_steps("count", 6) == 100, "the job did not run")
    print(what_run_said("job.out"))
    came, expected = saved_steps(site), {"t.lag": 20, "t.launch2.lag": 100, "t.launch3.lag": 30}
    return came == expected, f"expected the saved steps {expected}; came {came}"


main(scenario, hosts=3)
