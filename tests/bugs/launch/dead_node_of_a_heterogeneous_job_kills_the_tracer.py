#!/usr/bin/python3
"""If a heterogeneous job has a dead node, a tracer that dies on another is started again for only 10 s at a time.
So a `scancel` loses the last steps.

Promise: L7, killed roles restart; L6, losing rankless hosts costs no step.
Trigger: n3, of the second component, dies before the tracer on n0 and n2 is killed. CONTROL=1 leaves it alive.
Cause: in such a job each retry asked for all nodes, and srun aborts a step if it cannot reach one.
"""
import signal
from pathlib import Path

import lib.launcher
from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    def tracer():
        return set(site.on("n2")) & set(site.roles("host"))

    lib.launcher.SLURM_CONF = lib.launcher.SLURM_CONF.replace("sched_interval=1", "sched_interval=1,bf_interval=1")
    site.start_slurm()
    Path("script").write_text("""srun --het-group=0 ./stepper 10 50
        until [ -e go ]; do sleep 0.1; done
        COUNTS=$PWD/count srun -N1 -n1 -w n0 : -N1 -n1 -w n2 ./stepper 10000 100""")
    job = site.sbatch("-N2 -w n0,n1 --no-kill : -N2 -w n2,n3 --no-kill",
                      "$L run --out t.lag --work-dir work -- sh script")
    need(until(Path("t.lag").exists, 60), "the first launch has no trace")
    send([] if CONTROL else site.on("n3"), signal.SIGKILL)
    send(killed := set(site.on("n0") + site.on("n2")) & set(site.roles("host")), signal.SIGSTOP)
    send(killed, signal.SIGKILL)
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 2) > 30, 60), "the second launch did not run")
    until(tracer, 30)
    until(lambda: not tracer() or site.whole_steps("count", 2) > 300, 60)
    steps = site.whole_steps("count", 2)
    site.must(f"scancel {job}")
    until(lambda: site.saved("t.launch2.lag") >= steps, KILL_WAIT)
    print(what_run_said("job.out"), site.sh("cat work/logs/hosts.log")[1])
    saved = site.saved("t.launch2.lag")
    return saved >= steps, f"expected the second launch's {steps} steps; came {saved}"


main(scenario, hosts=4)
