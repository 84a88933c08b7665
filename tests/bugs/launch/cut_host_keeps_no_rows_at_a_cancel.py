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

from lib.batch_jobs import saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    Path("script").write_text("until [ -e go ]; do sleep 0.1; done\nCOUNTS=$PWD/count srun -N2 -n2 -w n0,n2 "
                              f"./stepper {100 if CONTROL else 1000} 100; sleep 100")
    Path("firewall").write_text("table ip t {\n" + "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; tcp dport 7000-7999 drop; tcp sport 7000-7999 drop; }}\n"
        for hook in ("input", "output")) + "}\n")
    job = site.sbatch("-N4 --ntasks-per-node=1", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    site.must("./rsh n2 nft -f $PWD/firewall; touch go")
    need(until(lambda: site.whole_steps("count", 2) >= 100, 40), "the job did not run")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job hung")
    print(what_run_said("job.out"), *Path().glob("*.rows/*"), sep="\n")
    for line in Path("job.out").read_text().splitlines():
        if line.startswith("  laggard close"):
            print(site.sh(line.replace("laggard", "$L", 1))[1])
    came = saved_steps(site)
    return max(came.values(), default=0) >= 100, f"expected 100 saved steps, at the latest after `close`; came {came}"


main(scenario, hosts=4)
