#!/usr/bin/python3
"""The tracer is killed on one host and comes back. A moment later it is killed on another, and the job is cancelled
2.5 s after that. The second has not been started again by then, so the job's open block is a gap.

Promise: L7 and L4; CHANGELOG.md, a killed tracer "is started again within about a second, so a `scancel` soon after
    loses no step".
Trigger: it is killed on n1 and then on n2. CONTROL=1 kills it on n2 alone.
Cause: Launchers::notice hurries only once in 10 s, whichever host it is.
"""
# cores: own
import signal
import time
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    def kill_tracer(host):
        tracer = set(site.on(host)) & set(site.roles("host", "agent", "store", "aggregator"))
        send(tracer, signal.SIGSTOP)
        send(tracer, signal.SIGKILL)
        return tracer

    site.start_slurm()
    job = site.sbatch("-N3 --ntasks-per-node=2", "COUNTS=$PWD/count $L run --out t.lag -- srun ./stepper 10000 100")
    need(until(lambda: site.whole_steps("count", 6) >= 20 and len(site.roles("agent")) == 3, 60), "the job did not run")
    if not CONTROL:
        killed = kill_tracer("n1")
        need(until(lambda: len(set(site.roles("agent", "store")) - killed) == 6, 30), "n1 did not come back")
        time.sleep(1)
    kill_tracer("n2")
    time.sleep(2.5)
    steps = site.whole_steps("count", 6)
    site.must(f"scancel {job}")
    until(Path("t.lag").exists, KILL_WAIT)
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.lag", 0) >= steps, f"expected the {steps} steps before the job was cancelled; came {came}"


main(scenario, hosts=3)
