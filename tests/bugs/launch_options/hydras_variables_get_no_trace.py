#!/usr/bin/python3
"""Under MPICH, a job runs without a trace if `HYDRA_ENV` is `none`, or its range of ports has only one.

CONTROL=1 sets neither.
"""
from lib.launcher import CONTROL, main


def scenario(site):
    came = []
    for name, variable in [("t", "HYDRA_ENV=none"), ("u", "MPIEXEC_PORT_RANGE=7100:7100")]:
        status, said = site.sh(f"{'' if CONTROL else variable} $L run --out {name}.lag -- "
                               "mpiexec.mpich -hosts n0,n1 -n 2 ./stepper 20 50")
        print(said)
        came.append((status, site.saved(f"{name}.lag")))
    return came == [(0, 20)] * 2, f"expected status 0 and 20 steps twice; came {came}"


main(scenario, hosts=2)
