#!/usr/bin/python3
"""The hosts of one torchrun job differ in their commands, and one calls the master by a name that only it knows. They
are taken for two launches, and no step is saved.

Promise: L3, each launch gets its own trace.
Trigger: n1 calls the master fast-a. CONTROL=1 has it say n0.
Cause: only the coordinator looks names up, and where it cannot, different commands count against one launch.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps, torchrun
from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("hosts.n1").write_text(Path("hosts").read_text() + "192.0.2.10 fast-a\n")
    site.must("./rsh n1 mount --bind $PWD/hosts.n1 /etc/hosts")
    site.must("mkdir -p met/n0:29500; ln -s n0:29500 met/fast-a:29500")  # Where the stand-ins for torchrun meet.
    Path("script").write_text("".join(
        f"sh on n{node} COUNTS=$PWD/count {torchrun()} --nnodes 2 --node-rank {node} --nproc-per-node 1 "
        f"--master-addr {master} --no-python ./stepper 30 10{node} &\n"
        for node, master in enumerate(["n0", "n0" if CONTROL else "fast-a"])) + "wait")
    print(site.sh(f"$L run --out t.lag {site.reach_hosts()} -- bash script")[1])
    need(site.whole_steps("count", 2) == 30, "the job did not run")
    came = saved_steps(site)
    return came == {"t.lag": 30}, f"expected one trace of 30 steps; came {came}"


main(scenario, hosts=2)
