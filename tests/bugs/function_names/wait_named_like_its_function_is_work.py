#!/usr/bin/python3
"""An own wait region that has the name of its function is saved as work, and the report gives an all-clear.

Promise: programs with their own regions keep them, and "the first call for a name fixes its kind" (docs/recording.md).
Trigger: plain use with the MPI library linked, `--mpi` or `--kokkos`: halo() starts its messages, and marks the
MPI_Waitall as the wait "halo". Rank 1 has three times the work. CONTROL=1 calls the region "halo wait".
Cause: the agent adds a work region for the function halo(), and a name with two kinds counts as work.
"""
from lib.programs import CONTROL, LAGGARD, WITH_MPI_LIBRARY, build, call, figures, mpirun, of_kind, run, seconds, show
from lib.programs import verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
double waited, in, out;
__attribute__((noinline)) void halo(int peer) {
  MPI_Request requests[2];
  MPI_Irecv(&in, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, requests);
  MPI_Isend(&out, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, requests + 1);
  const int region = laggard_region(NAME, LAGGARD_WAIT);
  waited -= now();
  laggard_begin(region);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  laggard_end(region);
  waited += now();
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve);
    burn(rank == 1 ? 0.03 : 0.01);
    laggard_end(solve);
    halo(1 - rank);
    laggard_step();
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}
""", '-DNAME="halo wait"' if CONTROL else '-DNAME="halo"', *WITH_MPI_LIBRARY)
waited = figures(run([*mpirun(2), "./app"]).stdout)["waited"]
print(call([LAGGARD, "report", "t.lag"]).stdout.split("\nWhere")[0])
sums = seconds(0)
show(sums)
verdict(of_kind(sums, "wait") > 0.9 * waited, f"{waited:.2f} s of waiting", f"{of_kind(sums, 'wait'):.2f} s")
