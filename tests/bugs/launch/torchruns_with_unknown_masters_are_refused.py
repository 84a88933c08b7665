#!/usr/bin/python3
"""Two torchrun jobs outside Slurm have one id, port and command, and masters that `run`'s host does not know. Neither
gets a trace.

Promise: L3, each launch gets its own trace.
Trigger: the masters are called fast-0 and fast-2, which only the job's hosts know. CONTROL=1 calls them n0 and n2.
Cause: one host may have two names, so unknown names part two launches only beside different steps or commands.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, twin_torchruns
from lib.launcher import CONTROL, main, need


def scenario(site):
    for host in site.hosts:
        Path(f"hosts.{host}").write_text(Path("hosts").read_text() + "192.0.2.10 fast-0\n192.0.2.12 fast-2\n")
        site.must(f"./rsh {host} mount --bind $PWD/hosts.{host} /etc/hosts")
    Path("script").write_text(twin_torchruns(*(("n0", "n2") if CONTROL else ("fast-0", "fast-2"))))
    print(site.sh(f"$L run --out t.lag {site.reach_hosts()} -- bash script")[1])
    need(site.whole_steps("count0", 2) == site.whole_steps("count1", 2) == 80, "the jobs did not run")
    came = saved_steps(site)
    return list(came.values()) == [80, 80], f"expected two traces of 80 steps; came {came}"


main(scenario, hosts=4)
