#!/usr/bin/python3
"""A wrapper that hangs on `--version` holds back a command with other hosts for 30 s.

Trigger: such a wrapper around Open MPI, on two hosts. CONTROL=1 lets it answer.
"""
import os
from pathlib import Path

from lib.launcher import CONTROL, main, until


def scenario(site):
    hang = "" if CONTROL else "sleep 1000"
    Path("mpirun").write_text(f'#!/bin/sh\ncase $1 in --version) {hang};; esac; exec mpirun.openmpi "$@"\n')
    os.chmod("mpirun", 0o755)
    run = site.start("COUNTS=$PWD/count $L run --out t.lag -- ./mpirun -x COUNTS -H n0,n1 -n 2 ./stepper 20 10")
    came = (run.wait(60), site.saved("t.lag")) if until(Path("count.0").exists, 10) else "no start in 10 s"
    return came == (0, 20), f"expected the command at once, with status 0 and 20 steps; came {came}"


main(scenario, hosts=2)
