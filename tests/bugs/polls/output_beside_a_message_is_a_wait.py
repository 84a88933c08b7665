#!/usr/bin/python3
"""One rank's independent output is booked as waiting, if one MPI_Waitall covers it and a message.

Promise: M3, independent I/O is work.
Trigger: that call, for a message that has long arrived. The control waits for each request by itself.
The call's time cannot be divided without changing the calls that MPI gets. So it must be undecided.
"""
import os

os.environ["MPI"] = "openmpi"  # MPICH may write before MPI_File_iwrite_at returns.
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict  # noqa: E402

build(r"""
#include <mpi.h>
int main(int argc, char** argv) {
  int rank, in; const int n = 16 << 20; char* data = malloc(n); memset(data, 1, n);
  MPI_File file; MPI_Request requests[2]; double wrote = 0;
  MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_File_open(MPI_COMM_SELF, "out.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (int step = 0; step < 100; ++step) {
    burn(0.005);
    if (rank == 0) {
      MPI_Irecv(&in, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, requests);
      MPI_Send(&rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
      MPI_File_iwrite_at(file, 0, data, n, MPI_CHAR, requests + 1);
      wrote -= now();
      if (APART) MPI_Wait(requests + 1, MPI_STATUS_IGNORE);
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
      wrote += now();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 0) { MPI_File_close(&file); printf("= wrote %f\n", wrote); }
  MPI_Finalize();
}""", f"-DAPART={int(CONTROL)}")
wrote = figures(run([*mpirun(2), "./app"]).stdout)["wrote"]
show(sums := seconds(0))
waited = sum(value for (name, kind), value in sums.items() if kind == "wait" and name.startswith("MPI_Wait"))
undecided = of_kind(sums, "undecided")
is_whole = undecided < 0.01 * wrote if CONTROL else 0.7 * wrote < undecided < 1.02 * wrote
verdict(waited < 0.3 * wrote and is_whole, f"rank 0's {wrote:.2f} s of output as {'work' if CONTROL else 'undecided'}",
        f"{waited:.2f} s of it as a wait, and {undecided:.2f} s undecided")
