#!/usr/bin/python3
"""A coupled job that picks its hosts from one host file by position (`-H +n0 ... : -H +n1 ...`) gets no trace.

Trigger: `mpirun --hostfile F -np 1 -H +n0 A : -np 1 -H +n1 B`, Open MPI's relative host names (orte_hosts(7)).
CONTROL=1 gives the hosts' names.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main


def scenario(site):
    site.build("coupled", "#define WITH_MPI\n" + STEPPER, "mpicc.openmpi")
    Path("nodes").write_text("n0 slots=2\nn1 slots=2\n")
    plus = "" if CONTROL else "+"
    said = site.must(
        f"$L run --out t.lag -- mpirun.openmpi --hostfile nodes -np 1 -H {plus}n0 ./coupled 5 10"
        f" : -np 1 -H {plus}n1 ./coupled 5 10"
    )
    saved = site.saved("t.lag")
    return saved == 5, f"expected 5 steps; came {saved}, and run said: {said.splitlines()[0][:110]}"


main(scenario, hosts=2)
