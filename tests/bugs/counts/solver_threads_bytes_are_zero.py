#!/usr/bin/python3
"""A program that records on another thread than the one that started MPI has an exact `bytes sent` of zero.

Promise: C4 and C2. docs/counts.md says that the sends of all threads are counted, and that sums are exact.
Trigger: `main` starts MPI, and a solver's thread calls laggard_init, sends and ends the steps. The control calls the
solver from `main`.
Cause: only the thread that started MPI books the bytes, and only the recording thread may add to a count.
"""
from lib.exact_sums import counted, lines, require_no_gap
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
static int rank;
static void* solver(void* unused) {
  static char out[1000], in[1000];
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve); usleep(5000); laggard_end(solve);
    MPI_Sendrecv(out, 1000, MPI_BYTE, 1 - rank, 0, in, 1000, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    laggard_step();
  }
  return unused;
}
int main(int argc, char** argv) {
  int level;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (ON_THREAD) { pthread_create(&thread, NULL, solver, NULL); pthread_join(thread, NULL); } else solver(NULL);
  MPI_Finalize();
}""", f"-DON_THREAD={int(not CONTROL)}", *RECORDER)
run([*mpirun(2), "./app"], "--mpi-bytes")
require_no_gap()
came = sum(counted("bytes sent").values()) + sum(tail["sum"] for tail in lines("info", "t.lag")[0]["tail_counts"])
verdict(came == 200_000, "200000 bytes sent by both ranks", came)
