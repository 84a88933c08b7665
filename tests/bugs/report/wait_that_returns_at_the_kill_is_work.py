#!/usr/bin/python3
"""A rank whose blocked call returns as the job is torn down is said to have worked through the whole hang.

What happens: rank 2 is blocked in MPI_Finalize, inside `solve`. When mpirun dies, the call returns and the rank exits.
`report` gives the seconds of the hang to its work, and says only that it "died in solve".

Promise: docs/groups.md, "Inside one of the program's own work regions, that call is a wait".

Trigger: mpirun dies before its ranks, by SIGKILL. With CONTROL=1 it gets one SIGTERM, and ends them itself.

Cause: the report took the region of a rank's death for that of the whole hang.
"""
import re

from lib.programs import CONTROL, verdict
from lib.hanging_job import hung_run

limit = "timeout", "--foreground", "-k", "10", "-s", "TERM" if CONTROL else "KILL", "13"
_, text = hung_run("MPI_Finalize(); exit(1)", limit)
work = re.search(r"([\d.]+)% work", text)
is_named = re.search(r"At the end, [^;]*rank 2 [^;]*MPI_Finalize", text)
# The steps are a tenth of the run, and rank 2's part of the hang is over a fifth.
verdict(bool(work and float(work[1]) < 25 and is_named), "under 25% work, and rank 2 in MPI_Finalize", text)
