#!/usr/bin/python3
"""When one rank brings the job down with Fortran's STOP, only its victims are listed as having left early.

What happens: in step 60 of 100, rank 2 exits with status 0 inside `solve`, without MPI_Finalize. That is what `STOP
'message'` does. mpirun kills the others a second later. `info` says "Left early ranks 0-1,3 died after step 59" and
"Deaths ranks 0-1,3 died in sum", and the gap is put on them too. Of rank 2 there is only "rank 2 finished": no region,
no time, and not that it was first. The report has no finding. With status 1 the answer is "rank 2 died first, in
solve".

Promise: docs/groups.md, "`info` and `report` say who died first, where and when", and `info` names the step of a rank
that has finished. That an exit with status 0 finishes is documented, but this one had a region open and MPI still
running.

Trigger: the status is 0. With CONTROL=1 it is 1.

Cause: an exit with status 0 is a finish, and a trace had no time for a finish.
"""
import re

from lib.programs import CONTROL, LAGGARD, call, verdict
from lib.hanging_job import hung_run

_, text = hung_run(f"exit({int(CONTROL)})")
lines = [" ".join(line.split()) for line in call([LAGGARD, "info", "t.lag"]).stdout.splitlines()
         if line.startswith(("Left early", "Deaths", "At the end"))]
verdict(bool(re.search(r"rank 2 [^;.]*(first|in solve)", "; ".join(lines))), "that rank 2 left first, in solve",
        " / ".join(lines))
