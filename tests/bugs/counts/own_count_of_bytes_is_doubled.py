#!/usr/bin/python3
"""With --mpi-bytes, a program's own count called "bytes sent" is summed with the library's, so it is twice the truth.

Promise: C2 (exact sums) and C4. docs/counts.md says that the library adds its count "beside the program's own 16",
and reserves no name.
Trigger: the program counts its own sends under that name, and is run with --mpi-bytes. The control leaves the flag out.
Cause: the program and the MPI library got one number for that name.
"""
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict
from lib.exact_sums import counted, require_no_gap

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  static char halo[1000];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK), sent = laggard_count("bytes sent");
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve);
    burn(0.005);
    MPI_Sendrecv_replace(halo, sizeof halo, MPI_BYTE, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    laggard_count_add(sent, sizeof halo);
    laggard_end(solve);
    laggard_step();
  }
  MPI_Finalize();
}
""", *RECORDER)
run([*mpirun(2), "./app"], *([] if CONTROL else ["--mpi-bytes"]))
require_no_gap()
came = counted("bytes sent")[0]
verdict(came == 100000, "100000 bytes sent by rank 0", came)
