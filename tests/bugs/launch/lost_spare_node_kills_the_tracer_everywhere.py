#!/usr/bin/python3
"""If one node of a Slurm job is dead as `run` starts, the tracer is killed on all the others every few seconds, and is
away for ever longer. The program needs no such node and runs on. When the job is cancelled there is no trace, and
`close` lacks the steps since the tracer last ran.

Promise: L6, losing a host without ranks costs no step; L4, `scancel` leaves every whole step.
Trigger: the spare node dies in the job, before `run` starts. Slurm takes 300 s to notice. CONTROL=1 has it die once the
tracer has started.
Cause: the tracer is one step on all nodes, which srun aborts if one cannot be reached. Each retry has all nodes again.
"""
import signal
from pathlib import Path

from lib.batch_jobs import run_printed_closes, saved_steps, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N4 --ntasks-per-node=2", "trap : TERM; touch up; until [ -e go ]; do sleep 0.1; done\n"
                      "COUNTS=$PWD/count $L run --out t.lag -- srun -N3 -n6 -x n3 ./stepper 10000 100")
    need(until(Path("up").exists, 30), "no job started")
    if CONTROL:
        Path("go").touch()
        need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    send(site.on("n3"), signal.SIGKILL)
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 6) > 220, 60), "the program did not run")
    until(lambda: CONTROL or not site.roles("host"), 20)
    site.must(f"scancel {job}")
    steps = site.whole_steps("count", 6) - 1
    until(lambda: "wrote" in what_run_said("job.out") or "laggard close" in Path("job.out").read_text(), KILL_WAIT)
    print(what_run_said("job.out"))
    run_printed_closes(site)
    came = saved_steps(site)
    return max(came.values(), default=0) >= steps, f"expected {steps} saved steps; came {came}"


main(scenario, hosts=4)
