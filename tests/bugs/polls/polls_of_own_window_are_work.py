#!/usr/bin/python3
"""A rank waits by reading a flag in its own window between a lock and an unlock. A third of that is saved as work.

Promise: M3, polls are waits.
Trigger: plain use. CONTROL=1 reads the flag with MPI_Get.
Cause: `PollingLoop::begin_call` takes a gap between calls on a window for waiting only after a one-sided read.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
int main(int argc, char** argv) {
  int rank, *flag;
  double worked = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(64, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 1; step <= 30; ++step) {
    const double began = now();
    burn(rank == 1 ? 0.1 : 0.01);
    worked += now() - began;
    for (int seen = 0; seen < step;) {
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
      if (rank == 1) MPI_Accumulate(&step, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_REPLACE, window), seen = step;
      else if (GETS) MPI_Get(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
      else seen = *(volatile int*)flag;
      MPI_Win_unlock(0, window);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= worked %f\n", worked);
  MPI_Win_free(&window);
  MPI_Finalize();
}""", f"-DGETS={int(CONTROL)}")
done = run([*mpirun(2), "./app"])
sums, worked = seconds(0), figures(done.stdout)["worked"]
show(sums)
came = of_kind(sums, "work")
verdict(came < worked + 0.45, f"about {worked:.2f} s of work for rank 0", f"{came:.2f} s")
