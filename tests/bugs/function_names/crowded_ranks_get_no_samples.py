#!/usr/bin/python3
"""Where many ranks take turns on few cores, hardly a sample is taken, and the work stays in main.

Trigger: 64 ranks on two cores, of which each computes for 0.25 s in all. CONTROL=1 gives that work to two ranks.
"""
import collections
import os

from lib.programs import CONTROL, build, mpirun, rows, run, show, verdict

build(
    r"""
#include <mpi.h>
static double ran(void) {
  struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec * 1e-9;
}
__attribute__((noipa)) void advect(double seconds) {
  volatile double x = 1;
  for (double end = ran() + seconds; ran() < end;) for (int i = 0; i < 30000; ++i) x = x * 1.0000001;
}
int main(int c, char** v) {
  int size;
  MPI_Init(&c, &v); MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int step = 0; step < 16; ++step) { advect(1.0 / size); MPI_Barrier(MPI_COMM_WORLD); MPI_Pcontrol(1); }
  MPI_Finalize();
}"""
)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
print(run([*mpirun(2 if CONTROL else 64), "./app"], timeout=400, OMPI_MCA_mpi_yield_when_idle="1").stderr)
sums = collections.Counter()
for row in rows():
    sums[row["region"], row["kind"]] += int(row["ns"] or 0) / 1e9 * (row["kind"] == "work")
show(sums)
share = sums["advect", "work"] / sum(sums.values())
verdict(share > 0.7, "most of the work in advect", f"{share:.0%}")
