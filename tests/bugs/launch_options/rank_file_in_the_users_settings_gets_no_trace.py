#!/usr/bin/python3
"""Open MPI gets no trace if the user's own file of settings names a rank file.

Trigger: ~/.openmpi/mca-params.conf has the setting, which the tracer's mpirun reads too. CONTROL=1 leaves it empty.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    Path("ranks").write_text("rank 0=n0 slot=0:*\nrank 1=n1 slot=0:*\n")
    Path(".openmpi").mkdir()
    came = []
    for number, hosts in enumerate(["-H n0,n1", "-H n0,n1" * CONTROL]):
        Path(".openmpi/mca-params.conf").write_text("" if CONTROL else "orte_rankfile = ranks\n")
        print(site.must(f"HOME=$PWD $L run --out t{number}.lag -- mpirun.openmpi {hosts} -n 2 ./stepper 20 10"))
        came.append(site.saved(f"t{number}.lag"))
    return came == [20, 20], f"expected 20 saved steps of each; came {came}"


main(scenario, hosts=2)
