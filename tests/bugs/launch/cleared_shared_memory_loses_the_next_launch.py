#!/usr/bin/python3
"""If the user's files in /dev/shm are removed between two launches, when no rank runs and every step is saved, the next
launch vanishes without a word, and the one after it gets its number.

Promise: L3, each launch gets its own trace; B7, nothing is lost silently; L2, `run` reports degraded tracing.
Trigger: the script clears /dev/shm after its first launch, as scripts do for what MPI leaves there, and as systemd's
RemoveIPC does when the user's last login to a host ends. CONTROL=1 clears nothing.
Cause: the recorder made the first ring folder anew, while the supervisor looked only for the next number.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, what_run_said


def scenario(site):
    site.start_slurm()
    # Each host of the site has a /dev/shm of its own.
    Path("script").write_text(f"""
        srun ./stepper 20 50
        for try in $(seq 150); do [ -e t.lag ] || sleep 0.2; done; sleep 2
        {'' if CONTROL else 'srun -n3 --ntasks-per-node=1 find /dev/shm -mindepth 1 -delete'}
        COUNTS=$PWD/count srun ./stepper 100 50
        srun ./stepper 30 50""")
    job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(site.job_ends(job, 110) and site.whole_steps("count", 6) == 100, "the job did not run")
    print(what_run_said("job.out"))
    came, expected = saved_steps(site), {"t.lag": 20, "t.launch2.lag": 100, "t.launch3.lag": 30}
    return came == expected, f"expected the saved steps {expected}; came {came}"


main(scenario, hosts=3)
