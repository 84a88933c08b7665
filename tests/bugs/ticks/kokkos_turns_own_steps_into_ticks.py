#!/usr/bin/python3
"""With --kokkos, a program's own laggard_step calls give no steps if its set-up takes over 3 s.

Trigger: plain use. MPI_Init, Kokkos::initialize, laggard_init, 5 s of set-up, and 20 steps that the program ends.
CONTROL=1 calls laggard_init before Kokkos::initialize.
"""
import collections

from lib.programs import CONTROL, RECORDER, build, mpirun, rows, run, tool, verdict

build(
    r"""
#include <Kokkos_Core.hpp>
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  const bool recorder_first = atoi(v[1]);
  MPI_Init(&c, &v);
  if (recorder_first) laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  Kokkos::initialize(c, v);
  if (!recorder_first) laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  Kokkos::Profiling::pushRegion("read mesh"); usleep(5000000); Kokkos::Profiling::popRegion();
  for (int step = 0; step < 20; ++step) {
    Kokkos::Profiling::pushRegion("solve");
    usleep(100000); MPI_Barrier(MPI_COMM_WORLD);
    Kokkos::Profiling::popRegion();
    laggard_step();
  }
  Kokkos::finalize(); MPI_Finalize();
}""",
    *RECORDER,
    "-I/usr/include/trilinos",
    "-ltrilinos_kokkoscore",
    "-ldl",
    compiler=tool("mpicxx"),
    suffix=".cc",
)
run([*mpirun(2), "./app", str(int(CONTROL))], "--kokkos")
cuts = collections.Counter(cut for _, cut in {(row["first_step"], row["cut"]) for row in rows()})
verdict(len(cuts) == 1 and 20 <= sum(cuts.values()) <= 21, "the program's 20 steps, and perhaps a last one", dict(cuts))
