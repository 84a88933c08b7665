#!/usr/bin/python3
"""All `bytes sent` lie in the last tick, if only another thread than the one that started MPI makes calls.

Promise: C4 and C2, a window has what was counted in it.
Trigger: the main thread only waits for the one that sends. In the control it sends itself.
Cause: only the recording thread may write to the ring, and it booked others' bytes only in its own calls.
"""
# cores: shared
from lib.exact_sums import lines, require_no_gap
from lib.programs import CONTROL, build, give_up, mpirun, run, verdict

build(r"""
#include <mpi.h>
static char out[1000], in[1000];
static void* exchange(void* unused) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int pass = 0; pass < 200; ++pass, usleep(20000))
    MPI_Sendrecv(out, 1000, MPI_BYTE, rank, 0, in, 1000, MPI_BYTE, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return unused;
}
int main(int argc, char** argv) {
  int level;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Barrier(MPI_COMM_WORLD);
  if (THREADED) pthread_create(&thread, NULL, exchange, NULL), pthread_join(thread, NULL); else exchange(NULL);
  MPI_Finalize();
}""", f"-DTHREADED={int(not CONTROL)}")
run([*mpirun(2), "./app"], "--mpi-bytes")
require_no_gap()
sent = [dict(zip(line["ranks"], line["n"])).get(0, 0)
        for line in lines("slowest", "t.lag", "--counts") if line["count"] == "bytes sent"]
if sum(sent) != 200_000:
    give_up(f"{sum(sent)} bytes in all")
verdict(max(sent) < 150_000, "bytes throughout the run", f"{max(sent)} of 200,000 in one window")
