#!/usr/bin/python3
"""With the MPI library linked, the time outside a program's regions is `other work` if a region then calls MPI.

Promise: linking the MPI library names "the time outside your regions too", and `other work` is only what is under about
0.5% of each process's time (mpi-and-kokkos.md).
Trigger: plain use: code that is in no region, and then an MPI call in one of the program's own, wait or work. Here
83% of rank 1 is `other work`, and the report blames that. CONTROL=1 makes the call outside the region.
"""
from lib.programs import CONTROL, LAGGARD, WITH_MPI_LIBRARY, build, call, mpirun, run, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int output = laggard_region("output", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 100; ++step) {
    burn(rank == 1 ? 0.025 : 0.01);
    laggard_begin(output); burn(0.005); laggard_end(output);
    if (INSIDE) laggard_begin(halo);
    MPI_Barrier(MPI_COMM_WORLD);
    if (INSIDE) laggard_end(halo);
    laggard_step();
  }
  MPI_Finalize();
}
""", f"-DINSIDE={int(not CONTROL)}", *WITH_MPI_LIBRARY)
run([*mpirun(2), "./app"])
print(call([LAGGARD, "report", "t.lag"]).stdout.split("\nWhere")[0])
sums = seconds(1)
show(sums)
verdict(sums["main", "work"] > 2, "2.5 s in main",
        f"{sums['main', 'work']:.2f} s, and {sums['other work', 'work']:.2f} s of other work")
