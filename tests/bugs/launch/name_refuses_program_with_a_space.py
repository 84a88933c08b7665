#!/usr/bin/python3
"""`name` says "those files are stripped too" of an unstripped copy, if the program's file name has a space.

Trigger: the stripped program is called `my model`. With CONTROL=1 it is `my_model`.
"""
import os
import subprocess

from lib.stores import CONTROL, MPI_PROGRAM, SetUpFailed, main


def case(laggard):
    program = "./my_model" if CONTROL else "./my model"
    open("model.c", "w").write(MPI_PROGRAM)
    open("go", "w").close()
    for command in ["mpicc", "-g", "-O1", "model.c", "-o", "full"], ["strip", "-o", program, "full"]:
        if subprocess.run(command).returncode:
            raise SetUpFailed(f"{command[0]} failed")
    relaxed = {
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
    }
    laggard(
        "run",
        "--out",
        "t.lag",
        "--",
        "mpirun",
        "--bind-to",
        "none",
        "-n",
        2,
        program,
        must=True,
        env={**os.environ, **relaxed},
    )
    done = laggard("name", "t.lag", "--from", "full", "--out", "named.lag")
    named = "advect" in laggard("info", "named.lag").stdout
    return named, f"expected a region `advect`; came: {(done.stdout + done.stderr).strip()}"


main(case)
