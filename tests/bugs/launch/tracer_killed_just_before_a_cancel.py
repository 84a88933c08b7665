#!/usr/bin/python3
"""All of the tracer's processes on one host are killed a few seconds before the job is cancelled. Slurm then starts no
more steps, so that host's rows stay in its rings, and the job's last steps are a gap.

Promise: L7, killed roles restart; L4, `scancel` leaves every whole step.
Trigger: they are killed on n1, 4.5 s before `scancel`. CONTROL=1 kills nothing.
Cause: the launcher was run again only after three waits for silence, which took 8 s.
"""
# cores: own
import signal
import time

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N3 --ntasks-per-node=2", "COUNTS=$PWD/count $L run --out t.lag -- srun ./stepper 10000 100")
    need(until(lambda: site.whole_steps("count", 6) >= 30 and len(site.roles("agent")) == 3, 60), "the job did not run")
    tracer = set() if CONTROL else set(site.on("n1")) & set(site.roles("host", "agent", "store", "aggregator"))
    send(tracer, signal.SIGSTOP)
    send(tracer, signal.SIGKILL)
    time.sleep(4.5)
    steps = site.whole_steps("count", 6)
    site.must(f"scancel {job}")
    until(lambda: site.saved("t.lag") >= steps, KILL_WAIT)
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.lag", 0) >= steps, f"expected the {steps} steps before the job was cancelled; came {came}"


main(scenario, hosts=3)
