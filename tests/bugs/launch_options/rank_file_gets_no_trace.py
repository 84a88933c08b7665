#!/usr/bin/python3
"""Open MPI's rank file gets no trace, if it alone names the hosts or is given as a setting.

Trigger: `mpirun -rf FILE`, and `--mca rmaps_rank_file_path FILE` beside a list of hosts. CONTROL=1 has only the list.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    Path("ranks").write_text("rank 0=n1 slot=0:*\nrank 1=n0 slot=0:*\n")
    came = []
    for number, options in enumerate(["-rf ranks", "-H n0,n1 --mca rmaps_rank_file_path ranks"]):
        options = "-H n0,n1" if CONTROL else options
        print(site.must(f"$L run --out t{number}.lag -- mpirun.openmpi {options} -n 2 ./stepper 20 10"))
        came.append(site.saved(f"t{number}.lag"))
    return came == [20, 20], f"expected 20 saved steps of each; came {came}"


main(scenario, hosts=2)
