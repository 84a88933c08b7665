#!/usr/bin/python3
"""Under `run`, dlsym(RTLD_DEFAULT) finds the calls of an MPI that a module has loaded for itself alone.

The script checks that a call which is found so works.
Trigger: the program loads a module that is linked with MPI, with RTLD_LOCAL, and then asks for MPI_Init.
CONTROL=1 loads it with RTLD_GLOBAL.
"""
from lib.private_mpi import answers
from lib.programs import CONTROL, verdict

came = answers()
expected = ["works" if CONTROL else "not found", "works"]
verdict(came == expected, f"{expected} without a tracer and with one", came)
