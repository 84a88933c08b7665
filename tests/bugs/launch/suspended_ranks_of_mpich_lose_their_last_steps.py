#!/usr/bin/python3
"""A job whose ranks MPICH's mpiexec started is suspended and then cancelled. SIGTSTP does not stop such ranks, so they
go on for 2 s, until SIGSTOP. `close` lacks up to all the steps of that time.

Promise: docs/running.md, when the job is suspended "every whole step is saved first".
Trigger: mpiexec gives each rank a session, in which the kernel discards SIGTSTP. CONTROL=1 starts the ranks with srun.
Cause: an agent hurries once, at the signal, and then waits for its beat. The root is asked to save only once a second.
"""
# cores: own
import glob

from lib.launcher import CONTROL, KILL_WAIT, main, need, processes, until

SLACK = 25  # Steps, or half a second.


def is_stopped(pid):
    return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] == "T"


def scenario(site):
    site.start_slurm()
    launcher = "srun" if CONTROL else "mpiexec.mpich -n 6"
    job = site.sbatch("-N3 --ntasks-per-node=2", "unset HYDRA_LAUNCHER HYDRA_LAUNCHER_EXEC; COUNTS=$PWD/count "
                      f"$L run --work-dir WORK --out t.lag -- {launcher} ./stepper 100000 20")
    need(until(lambda: site.whole_steps("count", 6) >= 300, 60), "the job did not run")
    site.must(f"scontrol suspend {job}")
    need(until(lambda: all(map(is_stopped, site.roles("agent"))), 20), "the job was not suspended")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job did not end")
    until(lambda: not any(words[0] == site.laggard for _, words in processes().values()), KILL_WAIT)
    print(site.must(f"$L close --data {' --data '.join(glob.glob('WORK/store*'))} --out closed.lag"))
    steps, saved = site.whole_steps("count", 6), site.saved("closed.lag")
    return saved >= steps - SLACK, f"expected about the {steps} steps before the stop; came {saved}"


main(scenario, hosts=3)
