#!/usr/bin/python3
"""In a job of two hosts, the loss of the second takes every step of the open block, here all 15 s of the run. An
aggregator on the first host has its rows all the while, and `run` lives.

Promise: T13, a lost host takes 1.3 s of steps; docs/running.md, it "takes only the rows that it had yet to send".
Trigger: n1, which has two stores, is lost after 50 steps, and the job is cancelled. CONTROL=1 has a third host.
Cause: with one store nothing can be saved, so the run is abandoned. That stops the aggregators, and the trace is made
from the hosts' kept rings alone.
"""
import signal
import time
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until

HOSTS = 3 if CONTROL else 2


def scenario(site):
    site.start_slurm()
    job = site.sbatch(f"-N{HOSTS} --ntasks-per-node=2",
                      "trap : TERM; COUNTS=$PWD/count $L run --out t.lag -- srun ./stepper 10000 300")
    need(until(lambda: site.whole_steps("count", 2 * HOSTS) >= 50, 60), "the job did not run")
    send(site.on("n1"), signal.SIGSTOP)
    site.must("ip link set n1 down")
    send(site.on("n1"), signal.SIGKILL)
    time.sleep(1)
    site.must(f"scancel {job}")
    need(until(lambda: "laggard close" in Path("job.out").read_text(), 2 * KILL_WAIT), "`run` did not end")
    print(what_run_said("job.out"))
    for line in Path("job.out").read_text().splitlines():
        if line.startswith("  laggard close"):
            print(site.sh(line.replace("laggard", "$L", 1))[1])
    came = saved_steps(site)
    return max(came.values(), default=0) >= 40, f"expected at least 40 of the 50 steps before the loss; came {came}"


main(scenario, hosts=3)
