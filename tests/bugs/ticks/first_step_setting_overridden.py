#!/usr/bin/python3
"""The MPI library overrides the program's laggard_set("first_step_seconds"), so its first steps become ticks.

Trigger: a program that is linked with laggard-mpi asks for 600 s, sets up for 5 s, and then ends 20 steps.
(CONTROL=1 asks by the variable instead. ASK=0 asks for nothing, and so should have 120 s.)
"""
import collections
import os

from lib.programs import CONTROL, WITH_MPI_LIBRARY, build, mpirun, rows, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  if (atoi(v[1]) && laggard_set("first_step_seconds", "600") != LAGGARD_OK) return 3;
  MPI_Init(&c, &v);
  const int mesh = laggard_region("read mesh", LAGGARD_WORK), solve = laggard_region("solve", LAGGARD_WORK);
  laggard_begin(mesh); usleep(5000000); laggard_end(mesh);
  for (int step = 0; step < 20; ++step) {
    laggard_begin(solve); usleep(100000); laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD); laggard_step();
  }
  MPI_Finalize();
}""",
    *WITH_MPI_LIBRARY
)
run(
    [*mpirun(2), "./app", "0" if CONTROL else os.environ.get("ASK", "1")],
    **({"LAGGARD_FIRST_STEP_SECONDS": "600"} if CONTROL else {})
)
cuts = collections.Counter(cut for _, cut in {(row["first_step"], row["cut"]) for row in rows()})
verdict(len(cuts) == 1 and 20 <= sum(cuts.values()) <= 21, "the program's 20 steps, and perhaps a last one", dict(cuts))
