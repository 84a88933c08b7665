#!/usr/bin/python3
"""A loop that waits on MPI_Test is booked as work, if the function that polls has a region of its own.

Trigger: `while (!progress(&request));`, where progress() times itself (CONTROL=1: only the loop is in a region).
Rank 1 computes for 20 ms a step, and rank 0 only waits for it.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
static int region; static double in_mpi;
static int progress(MPI_Request* requests, int timed) {
  int done;
  if (timed) laggard_begin(region);
  in_mpi -= now(); MPI_Testall(64, requests, &done, MPI_STATUSES_IGNORE); in_mpi += now();
  if (timed) laggard_end(region);
  return done;
}
int main(int c, char** v) {
  int rank, in[64]; MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank); laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK), exchange = laggard_region("exchange", LAGGARD_WORK);
  region = laggard_region("progress", LAGGARD_WORK);
  for (int step = 0; step < 150; ++step) {
    MPI_Request requests[64];
    laggard_begin(solve); burn(rank ? 0.02 : 0.001); laggard_end(solve);
    laggard_begin(exchange);
    for (int n = 0; n < 64; ++n) MPI_Irecv(&in[n], 1, MPI_INT, 1 - rank, n, MPI_COMM_WORLD, &requests[n]);
    for (int n = 0; n < 64; ++n) MPI_Send(&rank, 1, MPI_INT, 1 - rank, n, MPI_COMM_WORLD);
    while (!progress(requests, atoi(v[1]))) {}
    laggard_end(exchange); laggard_step();
  }
  if (rank == 0) printf("= in_mpi %f\n", in_mpi);
  MPI_Finalize();
}""",
    *RECORDER,
)
done = run([*mpirun(2), "./app", "0" if CONTROL else "1"])
print(done.stderr)
sums, true = seconds(0), figures(done.stdout)["in_mpi"]
show(sums)
verdict(
    of_kind(sums, "wait") > 0.7 * true,
    f"rank 0 to have waited at least the {true:.2f} s inside MPI_Testall",
    f"{of_kind(sums, 'wait'):.2f} s of waits and {of_kind(sums, 'work'):.2f} s of work",
)
