#!/usr/bin/python3
"""LAGGARD_MPI_STEP ends no step of a Fortran program with regions of its own, and nothing says so.

Promise: M6. docs/mpi-and-kokkos.md#steps gives "`--mpi-step MPI_Allreduce`, or `LAGGARD_MPI_STEP=MPI_Allreduce`".
Trigger: the variable is used, and the program has no call of laggard_step. The control uses the flag.
Cause: `ends_own_steps` looks for a reference to laggard_step, which the module's own object always has.
"""
import os

from lib.case import SOURCE
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, mpirun, run, tool, verdict

with open(os.path.join(SOURCE, "bindings/fortran/laggard.f90")) as module:
    build(module.read() + """
program app
  use mpi
  use laggard
  integer :: error, step
  double precision :: began
  call MPI_Init(error)
  call laggard_init()
  do step = 1, 100
    call laggard_begin("solve")
    began = MPI_Wtime()
    do while (MPI_Wtime() - began < 0.01); end do
    call laggard_end("solve")
    call MPI_Barrier(MPI_COMM_WORLD, error)
  end do
  call MPI_Finalize(error)
end program
""", *RECORDER, compiler=tool("mpif90"), suffix=".f90")
if CONTROL:
    run([*mpirun(2), "./app"], "--mpi-step", "MPI_Barrier")
else:
    run([*mpirun(2), "./app"], LAGGARD_MPI_STEP="MPI_Barrier")
steps = sum(window["steps"] for window in lines("windows", "t.lag") if window.get("cut") == "steps")
verdict(steps in (100, 101), "the program's 100 steps", steps)
