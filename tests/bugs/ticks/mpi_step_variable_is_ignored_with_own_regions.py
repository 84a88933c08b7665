#!/usr/bin/python3
"""LAGGARD_MPI_STEP ends no step of a program with regions of its own, and nothing says so. The run gets ticks instead.

Promise: M6. docs/mpi-and-kokkos.md#steps gives "`--mpi-step MPI_Allreduce`, or `LAGGARD_MPI_STEP=MPI_Allreduce`".
Trigger: the variable is used. The control uses the flag.
Cause: only the library that sets the recorder up read the variable, and it left that to a program with regions of its
own.
"""
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve); usleep(25000); laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}""", *RECORDER)
if CONTROL:
    run([*mpirun(2), "./app"], "--mpi-step", "MPI_Barrier")
else:
    run([*mpirun(2), "./app"], LAGGARD_MPI_STEP="MPI_Barrier")
steps = sum(window["steps"] for window in lines("windows", "t.lag") if window.get("cut") == "steps")
verdict(steps in (100, 101), "the program's 100 steps", steps)
