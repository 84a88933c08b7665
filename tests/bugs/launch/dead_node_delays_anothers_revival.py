#!/usr/bin/python3
"""A job's spare node is dead. Later the tracer on another node is killed, and is not started again before the job is
cancelled, so the steps since then are a gap.

Promise: L7, killed roles restart; L4, `scancel` leaves every whole step.
Trigger: n3 dies 60 s before the tracer on n1 is killed, and `scancel` comes 12 s after that. With CONTROL=1 it lives.
Cause: `Launchers` has one pause and one count of tries for all hosts, which begin afresh only once none is missed.
"""
import signal

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    def reach(steps):
        need(until(lambda: site.whole_steps("count", 3) >= steps, 90), "the job did not run")
        return site.whole_steps("count", 3)

    def kill(pids):
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)

    site.start_slurm()
    job = site.sbatch("-N4 --no-kill",
                      "COUNTS=$PWD/count $L run --out t.lag -- srun -N3 -n3 -w n0,n1,n2 ./stepper 10000 100")
    steps = reach(30)
    if not CONTROL:
        kill(site.on("n3"))
        site.must("scontrol update nodename=n3 state=down reason=dead")
    steps = reach(steps + 600)
    kill(set(site.on("n1")) & set(site.roles("host", "agent", "store", "aggregator")))
    steps = reach(steps + 120)
    site.must(f"scancel {job}")
    until(lambda: site.saved("t.lag") >= steps, KILL_WAIT)
    print(what_run_said("job.out"))
    came = site.saved("t.lag")
    return came >= steps, f"expected the {steps} steps before the job was cancelled; came {came}"


main(scenario, hosts=4)
