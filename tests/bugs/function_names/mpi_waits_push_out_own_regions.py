#!/usr/bin/python3
"""A program with 1,000 regions loses some of them, with their exact lists, once MPI's waits take the total past 1,024.

All ranks have the same regions, and none was refused. The smallest are summed into `other work` in every block.

Promise: N1 and docs/recording.md ("Regions, besides MPI's waits: 1,024"), M5 (programs keep their own regions) and B5.
Trigger: 1,000 regions, 40 of which hold an MPI call that waits. The control has those calls in 10 of them.
Cause: a block folded by time alone.
"""
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict
from lib.exact_sums import lines, require_no_gap

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  int rank, regions[1000];
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  for (int i = 0; i < 1000; ++i) {
    sprintf(name, "timer_%03d", i);
    regions[i] = laggard_region(name, LAGGARD_WORK);
  }
  for (int step = 0; step < 60; ++step) {
    for (int i = 0; i < 1000; ++i) {
      laggard_begin(regions[i]);
      burn(i % EVERY == 0 && rank == 1 ? 1e-3 : 1e-5);
      if (i % EVERY == 0) MPI_Barrier(MPI_COMM_WORLD);
      laggard_end(regions[i]);
    }
    laggard_step();
  }
  MPI_Finalize();
}
""", f"-DEVERY={100 if CONTROL else 25}", *RECORDER)
run([*mpirun(2), "./app"])
require_no_gap()
listed = {line["region"] for line in lines("slowest", "t.lag", "--steps", "59")
          if line["region"].startswith("timer_") and line["ns"] and min(line["ns"]) > 0}
verdict(len(listed) == 1000, "lists of all 1000 regions in the last step", len(listed))
