#!/usr/bin/python3
"""`mpiexec -genv NAME=VALUE -hosts ...` gets no trace, and `run` says that the program recorded nothing.

Trigger: plain use. Hydra takes `-genv NAME=VALUE` and `-env NAME=VALUE` as well as the form with two words.
CONTROL=1 writes `-genv NAME VALUE`.
"""
from lib.launcher import CONTROL, main, need


def scenario(site):
    setting = "OMP_NUM_THREADS 1" if CONTROL else "OMP_NUM_THREADS=1"
    status, said = site.sh(
        f"COUNTS=$PWD/count $L run --out t.lag -- mpiexec.mpich -genv {setting} -hosts n0,n1 -n 2 ./stepper 20 10"
    )
    print(said)
    need(status == 0 and site.whole_steps("count", 2) == 20, "the program did not run")
    saved = site.saved("t.lag")
    return saved == 20, f"expected 20 saved steps; came {saved}"


main(scenario, hosts=2)
