#!/usr/bin/python3
"""A program with its own regions and a communication thread has `bytes sent` of zero, if it calls laggard_finish.

Promise: C4 and C2. docs/counts.md says that other threads' sends count at the next MPI call, step or finish of the
thread that started MPI.
Trigger: laggard_finish before MPI_Finalize, in a program without steps. The control leaves the finish to the exit.
Cause: the MPI library hears of a finish only if it has started the recorder itself.
"""
from lib.exact_sums import counted, lines, require_no_gap
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
static int rank;
static void* exchange(void* unused) {
  static char out[1000], in[1000];
  for (int pass = 0; pass < 100; ++pass) {
    usleep(5000);
    MPI_Sendrecv(out, 1000, MPI_BYTE, 1 - rank, 0, in, 1000, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  return unused;
}
int main(int argc, char** argv) {
  int level;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  pthread_create(&thread, NULL, exchange, NULL);
  for (int pass = 0; pass < 100; ++pass) { laggard_begin(solve); usleep(5000); laggard_end(solve); }
  pthread_join(thread, NULL);
  if (FINISHES) laggard_finish();
  MPI_Finalize();
}""", f"-DFINISHES={int(not CONTROL)}", *RECORDER)
run([*mpirun(2), "./app"], "--mpi-bytes")
require_no_gap()
came = sum(counted("bytes sent").values()) + sum(tail["sum"] for tail in lines("info", "t.lag")[0]["tail_counts"])
verdict(came == 200_000, "200000 bytes sent by both ranks", came)
