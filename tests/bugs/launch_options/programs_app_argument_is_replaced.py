#!/usr/bin/python3
"""After an mpirun switch that `run` does not know, the program's own `--app FILE` is swapped for a spoiled copy.

Trigger: `mpirun -np 1 --do-not-resolve ./solver --app input.txt`; likewise after --bynode, --novm, --xml,
--display-topo, --report-child-jobs-separately and others. The solver reads "-x LAGGARD_..." before each line.
CONTROL=1 leaves out the switch.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    Path("input.txt").write_text("grid 512\n")
    Path("solver").write_text('#!/bin/sh\ncat "$2" > read\n')
    Path("solver").chmod(0o755)
    site.must(f"$L run -- mpirun.openmpi -np 1 {'' if CONTROL else '--do-not-resolve'} ./solver --app input.txt")
    came = Path("read").read_text()
    return came == "grid 512\n", f"expected the program to read 'grid 512'; it read {came.strip()!r}"


main(scenario)
