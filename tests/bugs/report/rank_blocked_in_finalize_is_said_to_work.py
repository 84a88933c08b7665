#!/usr/bin/python3
"""A rank that is blocked in MPI_Finalize is said to be in a work region, if the program has regions of its own.

What happens: rank 2 meets an error in `solve`, and its handler calls MPI_Finalize before it exits. That blocks, since
the others wait for it in a collective. `info` and `report` say "rank 2 died in solve, after 12 s there", and book those
seconds as its work. Nothing names MPI_Finalize, so the answer is word for word that of an endless loop in `solve`.
Without regions of its own, the same program gets "rank 2 has called MPI_Finalize".

Promise: docs/groups.md, "A rank that 'has called MPI_Finalize' records no more, and may be blocked there until the
others call it too"; docs/mpi-and-kokkos.md, "MPI calls inside a work region are shown under it as waits".

Trigger: MPI_Finalize before laggard_finish, or without it. With CONTROL=1 the handler calls laggard_finish first.

Cause: timing stops at MPI_Finalize, so the program's own open region got the time in that call.
"""
import re

from lib.programs import CONTROL, verdict
from lib.hanging_job import hung_run

answer, text = hung_run(("laggard_finish(); " if CONTROL else "") + "MPI_Finalize(); exit(1)")
said = re.search(r"At the end,.*?(rank 2 .*?)(;|\. [A-Z]|\.$)", text)
place = said[1] if said else "nothing of rank 2"
verdict("MPI_Finalize" in place or (CONTROL and "finished" in place), "that rank 2 has called MPI_Finalize", place)
