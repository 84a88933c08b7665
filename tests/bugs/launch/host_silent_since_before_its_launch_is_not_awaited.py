#!/usr/bin/python3
"""A batch job does not wait for a host that fell silent before it could tell of its ranks. `run` writes a trace of
gaps 30 s after the command, prints a `close`, and returns at once without naming the host. The job's end kills that
host's supervisor with its rows unkept, so the printed `close` gives no step.

Promise: L8; docs/running.md, "A batch job waits until 55 s for the hosts, and names any that stay silent".
Trigger: the tracer on n2 is paused just before the launch, and goes on 42 s after the command's end. CONTROL=1 pauses
it 3 s later, in the launch: `run` then waits, and the printed `close` gives every step.
Cause: a batch job waited only for a launch's known members.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until
from lib.batch_jobs import run_printed_closes, saved_steps, what_run_said


def scenario(site):
    site.start_slurm()
    Path("script").write_text("for try in $(seq 600); do [ -e go ] || sleep 0.1; done\n"
                              "COUNTS=$PWD/count srun ./stepper 50 100; touch over")
    job = site.sbatch("-N4 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(3)
    if CONTROL:
        Path("go").touch()
        until(lambda: site.whole_steps("count", 8) >= 30, 20)
    paused = set(site.on("n2")) & set(site.roles("host", "agent", "store", "aggregator"))
    send(paused, signal.SIGSTOP)
    Path("go").touch()
    need(until(Path("over").exists, 30) and site.whole_steps("count", 8) == 50, "the launch did not run")
    site.job_ends(job, 42)
    send(paused, signal.SIGCONT)
    need(site.job_ends(job, 40), "the job did not end")
    print(what_run_said("job.out"))
    run_printed_closes(site)
    came = saved_steps(site)
    return 50 in came.values(), f"expected 50 saved steps, at the latest after the printed `close`; came {came}"


main(scenario, hosts=4)
