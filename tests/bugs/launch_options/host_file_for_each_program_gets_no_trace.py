#!/usr/bin/python3
"""A coupled job with a host file for each of its programs gets no trace under Open MPI.

Trigger: plain use: `mpirun --hostfile ocean -n 2 A : --hostfile air -n 2 B`. The job itself runs. `run` says
"tracing has stopped", with the last line of mpirun's complaint.
CONTROL=1 names the same hosts with --host.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    parts = []
    for host in site.hosts:
        Path(f"{host}.txt").write_text(f"{host} slots=2\n")
        parts.append((f"--host {host}:2" if CONTROL else f"--hostfile {host}.txt") + " -n 2 ./stepper 40 20")
    status, said = site.sh("$L run --out t.lag -- mpirun.openmpi " + " : ".join(parts))
    need(status == 0, said)
    print(said)
    saved = site.saved("t.lag")
    return saved == 40, f"expected 40 saved steps; came {saved}"


main(scenario, hosts=2)
