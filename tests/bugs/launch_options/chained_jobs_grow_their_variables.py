#!/usr/bin/python3
"""If each traced job submits the next, LD_PRELOAD grows until no program can start.

Trigger: `run` in the environment that `run` gave its command, as sbatch passes it on. CONTROL=1 starts afresh.
"""
from lib.launcher import CONTROL, main


def scenario(site):
    run = "$L run --kokkos --"
    first, third = (
        site.must(f"LD_PRELOAD=libm.so.6 {runs} printenv LD_PRELOAD ASAN_OPTIONS KOKKOS_TOOLS_LIBS 2> /dev/null")
        for runs in (run, run if CONTROL else f"{run} {run} {run}"))
    return first == third, f"expected {first.split()}; came {third.split()}"


main(scenario)
