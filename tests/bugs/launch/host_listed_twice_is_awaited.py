#!/usr/bin/python3
"""A healthy batch job waits 55 s for hosts that do not exist, and is told that their rows may be lost.

Promise: CHANGELOG.md, `run` waits for hosts that are late or silent, and names them.
Trigger: MPICH's mpiexec in a job whose list of hosts is n0, n1, n0, n1. CONTROL=1 makes it n0, n0, n1, n1.
Cause: each task of the hosts' launcher was taken for a host of its own, and awaited.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    hosts = 2 * site.hosts
    Path("nodes").write_text("".join(f"{host}\n" for host in (sorted(hosts) if CONTROL else hosts)))
    said = site.must("PBS_JOBID=1 PBS_NODEFILE=$PWD/nodes $L run --out t.lag -- mpiexec.mpich -n 4 ./stepper 20 20")
    need(site.saved("t.lag") == 20, f"there is no trace: {said}")
    claims = [line for line in said.splitlines() if "never reported" in line or "waiting for the rows" in line]
    return not claims, f"expected no wait for a host; came {claims}"


main(scenario, hosts=2)
