#!/usr/bin/python3
"""With --kokkos, a program that starts Kokkos before MPI loses its steps, its waits and all work outside regions.

Trigger: plain use. Kokkos::initialize, then MPI_Init; kernels but no profiling regions. The trace has 0 regions and
0 steps, and nothing says why. (With one small region, only that is saved, in ticks.)
CONTROL=1 starts MPI first. Needs libtrilinos-kokkos-dev.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, tool, verdict

build(
    r"""
#include <mpi.h>
#include <Kokkos_Core.hpp>
int main(int c, char** v) {
  const int kokkos_first = atoi(v[1]);
  int rank;
  if (kokkos_first) Kokkos::initialize();
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!kokkos_first) Kokkos::initialize();
  for (int step = 0; step < 40; ++step) {
    Kokkos::parallel_for("solve", 1, [=](int) { burn(rank ? 0.03 : 0.01); });
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  Kokkos::finalize();
  MPI_Finalize();
}""",
    "-fopenmp",
    "-I/usr/include/trilinos",
    "-ltrilinos_kokkoscore",
    compiler=tool("mpicxx"),
    suffix=".cc",
)
done = run([*mpirun(2), "./app", str(int(not CONTROL))], "--kokkos", OMP_NUM_THREADS="1", OMP_PROC_BIND="false")
print(done.stderr)
work = of_kind(seconds(1), "work")
verdict(work > 1, "1.2 s of work on rank 1", f"{work:.2f} s")
