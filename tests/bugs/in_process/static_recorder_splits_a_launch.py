#!/usr/bin/python3
"""With the static recorder, `--mpi`, `--mpi-step` or `--kokkos` record each process twice, as two launches.

Trigger: a program that links liblaggard.a, as docs/install.md advises for subprojects, is run with --mpi
(CONTROL=1: it links the shared library). t.lag then lacks its regions and steps, which go to t.launch2.lag. Nothing
says why.
"""
import glob
from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, run, seconds, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  MPI_Init(&c, &v); laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    laggard_begin(solve); usleep(20000); laggard_end(solve); MPI_Barrier(MPI_COMM_WORLD); laggard_step();
  }
  MPI_Finalize();
}""",
    *(RECORDER if CONTROL else [RECORDER[0], f"{BUILD}/liblaggard.a"]),
)
print(run([*mpirun(2), "./app"], "--mpi").stderr)
traces, solve = sorted(glob.glob("*.lag")), seconds(0)["solve", "work"]
verdict(len(traces) == 1 and solve > 0.39, "one trace, with 0.4 s in solve", f"{traces}, and {solve:.2f} s in t.lag")
