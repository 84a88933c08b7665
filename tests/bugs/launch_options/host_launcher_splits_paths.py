#!/usr/bin/python3
"""With a --host-launcher like ssh or pdsh, a job in a folder whose name has a space gets no trace.

Trigger: plain use, but uncommon. `run` says only "Run with --help for more information".
CONTROL=1 leaves out the space.
"""
import os

from lib.launcher import CONTROL, main, need


def scenario(site):
    folder = "my_runs" if CONTROL else "my runs"
    os.mkdir(folder)
    status, said = site.sh(
        f"cd '{folder}'; $L run --out t.lag --host-launcher \"$RSH n0\" -- mpirun.mpich -hosts n0 -n 2 ../stepper 40 20"
    )
    need(status == 0, said)
    print(said)
    saved = site.saved(f"'{folder}/t.lag'")
    return saved == 40, f"expected 40 saved steps; came {saved}"


main(scenario, hosts=1)
