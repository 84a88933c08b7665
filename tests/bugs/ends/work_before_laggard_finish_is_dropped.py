#!/usr/bin/python3
"""With the MPI library linked, rank 0's final output is missing, with no gap, if laggard_finish precedes MPI_Finalize.

Promise: work between the last step and MPI_Finalize makes one more step if it lasts 5 ms (docs/mpi-and-kokkos.md).
Trigger: plain use: 2 s of work after the last step, then the manual's laggard_finish(). CONTROL=1 leaves that call out.
Cause: Recorder::finish() ends a step only if a region was begun since the last, and the library's mend of
work_after_last_step_is_dropped comes too late. A lasting region and laggard_outside's lose their 2 s likewise.
"""
from lib.programs import CONTROL, WITH_MPI_LIBRARY, build, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 50; ++step) {
    laggard_begin(solve);
    burn(0.02);
    laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  if (rank == 0) burn(2);
  if (FINISHES) laggard_finish();
  MPI_Finalize();
}
""", f"-DFINISHES={int(not CONTROL)}", *WITH_MPI_LIBRARY)
run([*mpirun(2), "./app"])
sums = seconds(0)
show(sums)
verdict(of_kind(sums, "work") > 2.9, "3 s of work on rank 0", f"{of_kind(sums, 'work'):.2f} s")
