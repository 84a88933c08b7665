#!/usr/bin/python3
"""Kokkos regions that come after MPI_Finalize are missing from the trace, with no gap and no message.

Trigger: plain use. MPI_Init, Kokkos::initialize, the steps, MPI_Finalize; then rank 0 writes its output for 2 s in
a region, and Kokkos ends (as with a ScopeGuard in main).
CONTROL=1 starts Kokkos before MPI, and changes nothing else. Needs libtrilinos-kokkos-dev.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, tool, verdict

build(
    r"""
#include <mpi.h>
#include <Kokkos_Core.hpp>
using namespace Kokkos::Profiling;
int main(int c, char** v) {
  const int kokkos_first = atoi(v[1]);
  int rank;
  if (kokkos_first) Kokkos::initialize();
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!kokkos_first) Kokkos::initialize();
  for (int step = 0; step < 20; ++step) {
    pushRegion("time step"); burn(0.02); MPI_Barrier(MPI_COMM_WORLD); popRegion();
  }
  MPI_Finalize();
  pushRegion("output"); burn(rank == 0 ? 2 : 0); popRegion();
  Kokkos::finalize();
}""",
    "-fopenmp",
    "-I/usr/include/trilinos",
    "-ltrilinos_kokkoscore",
    compiler=tool("mpicxx"),
    suffix=".cc",
)
done = run(
    [*mpirun(2), "./app", str(int(CONTROL))],
    "--kokkos",
    LAGGARD_KOKKOS_STEP="time step",
    OMP_NUM_THREADS="1",
    OMP_PROC_BIND="false",
)
print(done.stderr)
output = seconds(0)["output", "work"]
verdict(output > 1.9, "2 s in rank 0's region `output`", f"{output:.2f} s")
