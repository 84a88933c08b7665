#!/usr/bin/python3
"""A program that sends from a communication thread, and marks no steps, has `bytes sent` of zero in every window.

Promise: C4 and C2 (sends are counted, sums are exact) and B7 (nothing is lost silently). docs/counts.md says only
that other threads' bytes count later.
Trigger: all point-to-point sends are made by a second thread. The thread that started MPI computes and calls
MPI_Allreduce in every pass. The control makes the same sends on that thread.
Cause: only a send or a step of the recording thread booked other threads' bytes.
"""
from lib.programs import CONTROL, build, figures, mpirun, run, verdict
from lib.exact_sums import counted, require_no_gap

build(r"""
#include <mpi.h>
enum { BYTES = 50000 };
static char out[BYTES], in[BYTES];
static int rank;
static long long sent;
static void* exchange(void* unused) {
  MPI_Sendrecv(out, BYTES, MPI_BYTE, 1 - rank, 0, in, BYTES, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  sent += BYTES;
  return unused;
}
int main(int argc, char** argv) {
  int level;
  double residual = 1;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int pass = 0; pass < 200; ++pass) {
    pthread_t thread;
    if (THREADED) pthread_create(&thread, NULL, exchange, NULL); else exchange(NULL);
    burn(0.02);
    if (THREADED) pthread_join(thread, NULL);
    MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("= sent %lld\n", sent);
  MPI_Finalize();
}
""", f"-DTHREADED={int(not CONTROL)}")
sent = int(figures(run([*mpirun(2), "./app"], "--mpi-bytes").stdout)["sent"])
require_no_gap()
came = counted("bytes sent")[0]
verdict(came == sent, f"{sent} bytes sent by rank 0", came)
