#!/usr/bin/python3
"""Under `run`, dlsym(RTLD_DEFAULT) finds MPI_Init, though the module that has loaded MPI keeps it to itself.

Trigger: the module is loaded with RTLD_LOCAL. CONTROL=1 loads it with RTLD_GLOBAL.
Cause: the wrappers are shown as soon as any MPI is loaded.
"""
# cores: shared
from lib.private_mpi import answers
from lib.programs import verdict

untraced, traced = answers()
verdict(traced == untraced, f"{untraced!r}, as without a tracer", repr(traced))
