#!/usr/bin/python3
"""An own region from which an estimate of other threads' waiting was taken is still called exact.

Promise: P2, P5 and W2. docs/mpi-and-kokkos.md: "`MPI on other threads` is marked too, and an own region around it,
where the threads' times leave their overlap open."
Trigger: a communication thread polls while the rank is in `solve`. In the control it has nothing to do.
Cause: `note_wait_behind` notes the error for a name that is never admitted, so `other work` gets it.
"""
from lib.communication_threads import error_of, trace_work_beside_polls
from lib.programs import CONTROL, verdict

trace_work_beside_polls("solve", "burn((rank == 0 ? 2.0 : 4.0) / STEPS)", 100, polls=not CONTROL)
error, doubt = error_of("solve"), error_of("MPI on other threads in solve")
verdict(error >= doubt / 2, f"an error of about {doubt} s for solve, as for its wait", error)
