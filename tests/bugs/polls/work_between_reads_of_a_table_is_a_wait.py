#!/usr/bin/python3
"""Short work between one-sided reads of ever new places is saved as waiting.

Promise: M3, only the gaps of a loop that polls a window are waiting.
Trigger: half a microsecond of work after each completed MPI_Get. The control reads one place, and so polls.
Cause: any read that was completed before the next passed for a poll.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
int main(int argc, char** argv) {
  int entry, *base; double worked = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Win_allocate(4096 * sizeof entry, sizeof entry, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  MPI_Win_lock_all(0, window);
  for (int read = 0; read < 3000000; ++read) {
    MPI_Get(&entry, 1, MPI_INT, 0, POLLS ? 0 : read % 4096, 1, MPI_INT, window);
    MPI_Win_flush(0, window);
    const double began = now();
    while (now() < began + 0.4e-6) {}
    worked += 0.4e-6;
  }
  printf("= worked %f\n", worked);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}""", f"-DPOLLS={int(CONTROL)}")
worked = figures(run([*mpirun(1), "./app"]).stdout)["worked"]
show(sums := seconds(0))
came = of_kind(sums, "work")
verdict(came < 0.3 * worked if CONTROL else came > 0.9 * worked,
        f"{worked:.2f} s between the reads as {'waiting' if CONTROL else 'work'}", f"{came:.2f} s of work")
