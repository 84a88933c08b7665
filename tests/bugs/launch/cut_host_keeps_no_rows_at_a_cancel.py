#!/usr/bin/python3
"""The tracer cannot reach one host from before a launch, and the job is cancelled while that runs. The host keeps no
rows, and the launch has no step.

Promise: L4, `scancel` leaves every whole step; L8, unsaved rows go to disk.
Trigger: the ranks still run at SIGTERM. With CONTROL=1 they have finished just before.
Cause: `rescue_orphans` in host_node.cc keeps only rows whose processes have ended, and after SIGTERM does not wait for
those that run.
"""
import time
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, run_printed_closes, saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    Path("script").write_text("until [ -e go ]; do sleep 0.1; done\nCOUNTS=$PWD/count srun -N2 -n2 -w n0,n2 "
                              f"./stepper {100 if CONTROL else 1000} 100; sleep 100")
    job = site.sbatch("-N4 --ntasks-per-node=1", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 2) >= 100, 40), "the job did not run")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job hung")
    print(what_run_said("job.out"), *Path().glob("*.rows/*"), sep="\n")
    run_printed_closes(site)
    came = saved_steps(site)
    return max(came.values(), default=0) >= 100, f"expected 100 saved steps, at the latest after `close`; came {came}"


main(scenario, hosts=4)
