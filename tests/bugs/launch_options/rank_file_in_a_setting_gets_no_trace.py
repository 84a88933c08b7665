#!/usr/bin/python3
"""Open MPI gets no trace if a variable names its rank file, or a setting places its ranks in some other old way.

Trigger: the tracer's own mpirun inherits the setting, and refuses it beside its --map-by. CONTROL=1 has only hosts.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

WAYS = [("OMPI_MCA_orte_rankfile=ranks", "-H n0,n1"), ("OMPI_MCA_rmaps_rank_file_path=ranks", ""),
        ("", "--mca orte_rankfile ranks"), ("OMPI_MCA_rmaps_base_bynode=1", "-H n0,n1"),
        ("", "-H n0,n1 --mca rmaps round_robin")]


def scenario(site):
    Path("ranks").write_text("rank 0=n0 slot=0:*\nrank 1=n1 slot=0:*\n")
    came = []
    for number, (setting, options) in enumerate([("", "-H n0,n1")] if CONTROL else WAYS):
        print(site.must(f"{setting} $L run --out t{number}.lag -- mpirun.openmpi {options} -n 2 ./stepper 20 10"))
        came.append(site.saved(f"t{number}.lag"))
    return set(came) == {20}, f"expected 20 saved steps of each; came {came}"


main(scenario, hosts=2)
