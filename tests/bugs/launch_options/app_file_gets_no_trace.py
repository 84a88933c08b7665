#!/usr/bin/python3
"""`mpirun --hostfile FILE --app FILE` of Open MPI gets no trace, though the hosts are named on its command line.

Trigger: plain use: a coupled model that is started from an application file. Open MPI 4 ignores the command's hosts
and its -x there. A second file names hosts on its lines. `run` says that the program must call laggard_init.
CONTROL=1 gives the same two programs on the command line.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("nodes").write_text("n0 slots=2\nn1 slots=2\n")
    saved = {}
    for name, hosts, own in [("command", "--hostfile nodes", ""), ("lines", "", "-H {}:2 ")]:
        parts = [own.format(host) + "-n 2 ./stepper 40 20" for host in site.hosts]
        Path("programs").write_text("".join(part + "\n" for part in parts))
        words = " : ".join(parts) if CONTROL else "--app programs"
        status, said = site.sh(f"$L run --out {name}.lag -- mpirun.openmpi {hosts} {words}")
        need(status == 0, said)
        print(said)
        saved[name] = site.saved(f"{name}.lag")
    return set(saved.values()) == {40}, f"expected 40 saved steps of each; came {saved}"


main(scenario, hosts=2)
