#!/usr/bin/python3
"""MPI_Pcontrol ends steps although LAGGARD_KOKKOS_STEP names them, so steady work is called periodic.

Trigger: MPI first, then Kokkos; the program brackets its exchange with MPI_Pcontrol(1) and (-1), as for IPM. 30
time steps are saved as 90. LAGGARD_MPI_STEP=none avoids it, but the section on Kokkos does not say so.
CONTROL=1 starts Kokkos before MPI. Needs libtrilinos-kokkos-dev.
"""
import re
from lib.programs import CONTROL, build, mpirun, run, tool, verdict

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
  for (int step = 0; step < 30; ++step) {
    pushRegion("time step");
    burn(rank ? 0.06 : 0.02);
    MPI_Pcontrol(1, "halo"); MPI_Barrier(MPI_COMM_WORLD); MPI_Pcontrol(-1, "halo");
    popRegion();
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
done = run(
    [*mpirun(2), "./app", str(int(CONTROL))],
    "--kokkos",
    LAGGARD_KOKKOS_STEP="time step",
    OMP_NUM_THREADS="1",
    OMP_PROC_BIND="false",
)
print(done.stderr)
steps = int(re.search(r"regions, (\d+) steps", done.stderr)[1])
verdict(steps in (30, 31), "30 steps", steps)
