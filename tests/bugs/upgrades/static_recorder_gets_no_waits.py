#!/usr/bin/python3
"""With the static recorder, the MPI and Kokkos libraries record nothing.

Trigger: a program links liblaggard.a, as docs/install.md advises for subprojects.
It is run as it is, and with --mpi and --kokkos.
CONTROL=1 links the shared recorder.
"""
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, of_kind, run, seconds, tool, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <Kokkos_Core.hpp>
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (atoi(v[1])) laggard_init(rank, 2);
  Kokkos::initialize();
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    Kokkos::Profiling::pushRegion("kernel"); usleep(10000); Kokkos::Profiling::popRegion();
    laggard_begin(solve); usleep(rank == 1 ? 60000 : 10000); MPI_Barrier(MPI_COMM_WORLD); laggard_end(solve);
    laggard_step();
  }
  Kokkos::finalize();
  MPI_Finalize();
}"""
build(PROGRAM, "-fopenmp", "-I/usr/include/trilinos", "-ltrilinos_kokkoscore",
      *(RECORDER if CONTROL else [RECORDER[0], f"{BUILD}/liblaggard.a"]), out="new", compiler=tool("mpicxx"),
      suffix=".cc")
lacking = []
for number, (program, sets_up, flags, regions) in enumerate([
    ("new", 1, [], ["solve"]),
    ("new", 0, ["--mpi"], ["solve"]),
    ("new", 1, ["--kokkos"], ["solve", "kernel"]),
]):
    trace = f"t{number}.lag"
    print(run([*mpirun(2), f"./{program}", str(sets_up)], *flags, out=trace, must_succeed=False,
              OMP_NUM_THREADS="1", OMP_PROC_BIND="false").stderr)
    sums = seconds(0, trace) if os.path.exists(trace) else {}
    if of_kind(sums, "wait") < 0.5 or any(not 0.19 < sums[region, "work"] < 0.7 for region in regions):
        lacking.append((program, flags, dict(sums)))
verdict(not lacking, "rank 0 to have 1 s of waits, and 0.2 s in each region", lacking or "just that")
