#!/usr/bin/python3
"""A job is suspended, as by Slurm's PreemptMode=SUSPEND, and then cancelled or requeued. It leaves no trace or word,
and `close` on its folders finds none of the steps of the open block.

Promise: L4, `scancel` and preemption leave a trace with every whole step.
Trigger: `scontrol suspend` before `scancel`. CONTROL=1 resumes the job in between.
Cause: Slurm ends a suspended job with SIGKILL alone. Its only warning is the SIGTSTP 2 s before the stop, on which
nothing is saved or kept.
"""
# cores: own
import glob

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, processes, until


def is_stopped(pid):
    return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] == "T"


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N3 --ntasks-per-node=2",
                      "COUNTS=$PWD/count $L run --work-dir WORK --out t.lag -- srun ./stepper 10000 300")
    need(until(lambda: site.whole_steps("count", 6) >= 30, 60), "the job did not run")
    site.must(f"scontrol suspend {job}")
    need(until(lambda: all(map(is_stopped, site.roles("run"))), 20), "the job was not suspended")
    steps = site.whole_steps("count", 6)
    if CONTROL:
        site.must(f"scontrol resume {job}")
        need(until(lambda: site.whole_steps("count", 6) > steps, 20), "the job did not go on")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job did not end")
    until(lambda: not any(words[0] == site.laggard for _, words in processes().values()), KILL_WAIT)
    print(what_run_said("job.out"))
    if site.saved("t.lag") < steps:
        sources = [f"--data {folder}" for folder in glob.glob("WORK/store*")]
        sources += [f"--rows {folder}" for folder in glob.glob("*.rows") + glob.glob("WORK/*rows")]
        print(site.sh(f"$L close {' '.join(sources)} --out closed.lag")[1])
    came = saved_steps(site)
    return max(came.values(), default=0) >= steps, f"expected the {steps} steps before the suspension; came {came}"


main(scenario, hosts=3)
