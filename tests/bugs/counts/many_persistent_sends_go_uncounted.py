#!/usr/bin/python3
"""`bytes sent` lacks most persistent sends of a process that has 100,000 of them.

Promise: C4 and C2, persistent sends are counted, and sums are exact.
Trigger: that many requests at one time. The control has 1,000.
Cause: their table had a fixed size.
"""
# cores: shared
from lib.exact_sums import counted, require_no_gap
from lib.programs import CONTROL, build, mpirun, run, verdict

SENDS = 1000 if CONTROL else 100_000
build(r"""
#include <mpi.h>
static MPI_Request requests[SENDS];
int main(int argc, char** argv) {
  int rank, out = 0, in;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < SENDS; ++i) MPI_Send_init(&out, 1, MPI_INT, rank, 0, MPI_COMM_WORLD, requests + i);
  for (int step = 0; step < 3; ++step) {
    for (int i = 0; i < SENDS; ++i) {
      MPI_Start(requests + i);
      MPI_Recv(&in, 1, MPI_INT, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      MPI_Wait(requests + i, MPI_STATUS_IGNORE);
    }
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}""", f"-DSENDS={SENDS}")
run([*mpirun(2), "./app"], "--mpi-bytes")
require_no_gap()
came = counted("bytes sent")[0]
verdict(came == 3 * 4 * SENDS, f"{3 * 4 * SENDS} bytes sent by rank 0", came)
