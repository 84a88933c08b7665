#!/usr/bin/python3
"""A host that the tracer cannot reach has kept all its rows beside the trace, but neither `run` nor the `close` that it
prints takes them, if its ranks began to record over 10 s apart from the first host's. Both traces have only gaps.

Promise: L8, the trace follows from the kept rows, and the printed `close` completes it.
Trigger: a firewall on n2 drops the tracer's ports from before the launch, and n2's ranks reach laggard_init 12 s after
the others. CONTROL=1 has the same firewall, and all ranks start together.
Cause: rows that a host had kept under another name were adopted only if they had begun within 10 s of the others.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.batch_jobs import cut_off_tracer, run_printed_closes, saved_steps, what_run_said


def scenario(site):
    site.start_slurm()
    Path("rank").write_text(f"[ $(hostname) = n2 ] && sleep {0 if CONTROL else 12}; exec ./stepper 30 100")
    Path("script").write_text("for try in $(seq 600); do [ -e go ] || sleep 0.1; done; COUNTS=$PWD/count srun sh rank")
    job = site.sbatch("-N4 --ntasks-per-node=2", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(3)
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(site.job_ends(job, 95) and site.whole_steps("count", 8) == 30, "the job did not run")
    print(what_run_said("job.out"), *Path().glob("*.rows/*"), sep="\n")
    run_printed_closes(site)
    came = saved_steps(site)
    return 30 in came.values(), f"expected 30 saved steps, at the latest after the printed `close`; came {came}"


main(scenario, hosts=4)
