#!/usr/bin/python3
"""One MPI_Pcontrol(1) makes a program lose its own steps: the last of its 100 steps become ticks.

Trigger: a program that links the MPI library as the manual says, or runs with --mpi, and switches profiling on
once.
CONTROL=1 leaves the call out.
"""
import collections

from lib.programs import CONTROL, WITH_MPI_LIBRARY, build, mpirun, rows, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  MPI_Init(&c, &v);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  if (!atoi(v[1])) MPI_Pcontrol(1);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve); burn(0.02); laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  MPI_Finalize();
}""",
    *WITH_MPI_LIBRARY,
)
run([*mpirun(2), "./app", str(int(CONTROL))])
cuts = collections.Counter(cut for _, cut in {(row["first_step"], row["cut"]) for row in rows()})
verdict(len(cuts) == 1 and 100 <= cuts["steps"] <= 102, "the program's 100 steps, and perhaps two more", dict(cuts))
