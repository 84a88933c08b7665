#!/usr/bin/python3
"""As wait_that_returns_at_the_kill_is_work.py, for more ranks than a tail lists.

Trigger: 13 of 16 ranks are blocked in MPI_Finalize when mpirun dies by SIGKILL. With CONTROL=1 it gets SIGTERM.
Cause: ranks counted as waiting only if all of them were among a wait's ten longest.
"""
import re

from lib.programs import CONTROL, verdict
from lib.hanging_job import hung_run

limit = "timeout", "--foreground", "-k", "10", "-s", "TERM" if CONTROL else "KILL", "13"
_, text = hung_run("MPI_Finalize(); exit(1)", limit, ranks=16)
work = re.search(r"([\d.]+)% work", text)
# The steps are a tenth of the run.
verdict(bool(work and float(work[1]) < 25), "under 25% work", text[:300])
