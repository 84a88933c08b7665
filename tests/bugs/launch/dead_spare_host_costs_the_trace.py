#!/usr/bin/python3
"""Under `mpirun --novm`, a job whose host file has a dead spare host runs, but gets no trace.

Trigger: the remote shell fails for the third host, or never answers. The tracer's own mpirun needs every host.
CONTROL=1 lets that host live.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("nodes").write_text("n0 slots=1\nn1 slots=1\nn2 slots=1\n")
    jobs = {}
    for name, answer in ("fails", "exit 255"), ("hangs", "exec sleep 1000"):
        Path(name).write_text(f'#!/bin/sh\ncase $1 in n2) {":" if CONTROL else answer};; esac\nexec $RSH "$@"\n')
        Path(name).chmod(0o755)
        jobs[name] = site.start(f"mkdir /run/{name}; export TMPDIR=/run/{name} OMPI_MCA_plm_rsh_agent=$PWD/{name} "
                                "OMPI_MCA_plm_rsh_no_tree_spawn=1; "
                                f"$L run --out {name}.lag -- "
                                "mpirun.openmpi --novm --hostfile nodes -n 2 ./stepper 20 10")
    statuses = [job.wait(100) for job in jobs.values()]
    print(Path("said").read_text())
    need(statuses == [0, 0], "the program did not run")
    came = [site.saved(f"{name}.lag") for name in jobs]
    return came == [20, 20], f"expected 20 saved steps twice; came {came}"


main(scenario, hosts=3)
