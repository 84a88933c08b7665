#!/usr/bin/python3
"""In ticks, a loop that polls quickly at first and then sleeps for long has half of that sleep saved as work.

Promise: M3, docs/mpi-and-kokkos.md: naps between polls are waiting.
Trigger: the clock cuts the run. CONTROL=1 has steps.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
int main(int c, char** v) {
  int found;
  MPI_Init(&c, &v);
  for (volatile int tries = 0;; ++tries) {
    MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    if (tries == 100) break;
    usleep(tries < 99 ? 2000 : 12000000);
  }
  MPI_Finalize();
}""")
run([*mpirun(1), "./app"], LAGGARD_WINDOWS="steps" if CONTROL else "clock")
show(sums := seconds(0))
work = of_kind(sums, "work")
verdict(work < 1, "next to no work", f"{work:.1f} s")
