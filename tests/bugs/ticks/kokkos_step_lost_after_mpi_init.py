#!/usr/bin/python3
"""LAGGARD_KOKKOS_STEP gives no steps if MPI starts first and the set-up takes over 3 s.

Trigger: the usual order, MPI_Init and then Kokkos::initialize (CONTROL=1 swaps them); 5 s of set-up; 20 steps.
"""
import collections

from lib.programs import CONTROL, build, mpirun, rows, run, tool, verdict

build(
    r"""
#include <Kokkos_Core.hpp>
#include <mpi.h>
int main(int c, char** v) {
  const bool mpi_first = atoi(v[1]);
  if (mpi_first) MPI_Init(&c, &v);
  Kokkos::initialize(c, v);
  if (!mpi_first) MPI_Init(&c, &v);
  Kokkos::Profiling::pushRegion("read mesh"); usleep(5000000); Kokkos::Profiling::popRegion();
  for (int step = 0; step < 20; ++step) {
    Kokkos::Profiling::pushRegion("time step");
    usleep(100000); MPI_Barrier(MPI_COMM_WORLD);
    Kokkos::Profiling::popRegion();
  }
  Kokkos::finalize(); MPI_Finalize();
}""",
    "-I/usr/include/trilinos",
    "-ltrilinos_kokkoscore",
    "-ldl",
    compiler=tool("mpicxx"),
    suffix=".cc",
)
run([*mpirun(2), "./app", "0" if CONTROL else "1"], "--kokkos", LAGGARD_KOKKOS_STEP="time step")
cuts = collections.Counter(cut for _, cut in {(row["first_step"], row["cut"]) for row in rows()})
verdict(len(cuts) == 1 and 20 <= sum(cuts.values()) <= 21, "the program's 20 steps, and perhaps a last one", dict(cuts))
