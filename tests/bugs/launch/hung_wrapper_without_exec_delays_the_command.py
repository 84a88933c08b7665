#!/usr/bin/python3
"""A wrapper that changes PATH, as loading a module does, and hangs on `--version` holds back a command with other hosts
for 30 s.

Promise: L1, no failure of the tracer delays the command.
Trigger: such a wrapper around Open MPI, on two hosts. CONTROL=1 lets it answer.
Cause: only the answer tells which options bring Laggard's variables to other hosts.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, until


def scenario(site):
    Path("module").write_text("PATH=/usr/bin:$PATH\n")
    Path("mpirun").write_text(f"""#!/bin/sh
        case $1 in --version) {"" if CONTROL else "sleep 1000"};; esac
        . {site.folder}/module; mpirun.openmpi "$@"\n""")
    Path("mpirun").chmod(0o755)
    site.start("COUNTS=$PWD/count $L run --out t.lag -- ./mpirun -x COUNTS -H n0,n1 -n 2 ./stepper 20 10")
    started = bool(until(Path("count.0").exists, 20))
    return started, f"expected the command to start within 20 s; it {'did' if started else 'did not'}"


main(scenario, hosts=2)
