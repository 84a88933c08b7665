#!/usr/bin/python3
"""Open MPI refuses to start the program under `run` if mca_base_env_list is set in one of its files.

Trigger: mca_base_env_list in ~/.openmpi/mca-params.conf, which is where a user or a site (openmpi-mca-params.conf)
says once which variables all ranks get. The same mpirun works without `run`.
CONTROL=1 sets the parameter in the environment.
"""
import os
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    os.mkdir(".openmpi")
    os.environ["HOME"] = os.getcwd()
    if CONTROL:
        os.environ["OMPI_MCA_mca_base_env_list"] = "OMP_NUM_THREADS=1"
    else:
        Path(".openmpi/mca-params.conf").write_text("mca_base_env_list = OMP_NUM_THREADS=1\n")
    command = "mpirun.openmpi --oversubscribe -n 2 ./stepper 10 20"
    site.must(command)
    status, said = site.sh(f"COUNTS=$PWD/count $L run -- {command}")
    print(said)
    steps = site.whole_steps("count", 2)
    return (status, steps) == (
        0,
        10,
    ), f"expected the program to run its 10 steps with status 0; came {steps} steps and status {status}"


main(scenario)
