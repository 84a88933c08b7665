#!/usr/bin/python3
"""All of the tracer's processes on one host are killed just before a script's next launch, and the job is cancelled
3.5 s later. They have not been started again by then, so every step of that launch is a gap.

Promise: L7 and L4; CHANGELOG.md, a killed tracer "is started again within about a second, so a `scancel` soon after
    loses no step".
Trigger: they are killed on n1 between the two launches. CONTROL=1 kills them once the second has taken ten steps.
Cause: Coordinator::misses_a_killed_host counts only hosts that have unsaved rows, and a dead one tells of no new ones.
"""
# cores: own
import signal
import time
from pathlib import Path

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    def kill_tracer():
        tracer = set(site.on("n1")) & set(site.roles("host", "agent", "store", "aggregator"))
        need(tracer, "n1 has no tracer")
        send(tracer, signal.SIGSTOP)
        send(tracer, signal.SIGKILL)

    site.start_slurm()
    Path("script").write_text("srun ./stepper 10 100; until [ -e go ]; do sleep 0.05; done\n"
                              "COUNTS=$PWD/count srun ./stepper 10000 100\n")
    job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(until(lambda: Path("t.lag").exists() and not site.roles("store"), 60), "the first launch has no trace")
    if not CONTROL:
        kill_tracer()
    Path("go").touch()
    if CONTROL:
        need(until(lambda: site.whole_steps("count", 6) >= 10 and len(site.roles("agent")) == 3, 30), "no launch")
        kill_tracer()
    time.sleep(3.5)
    steps = site.whole_steps("count", 6)
    need(steps > 0, "the second launch did not run")
    site.must(f"scancel {job}")
    until(Path("t.launch2.lag").exists, KILL_WAIT)
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.launch2.lag", 0) >= steps, f"expected the second launch's {steps} steps; came {came}"


main(scenario, hosts=3)
