#!/usr/bin/python3
"""A process's first nonblocking output is saved as waiting, if the array that it waits for also has a null request.

Promise: M3. docs/mpi-and-kokkos.md: "Independent I/O is work, and so is a wait for its requests alone".
Trigger: rank 0 writes one checkpoint, and waits with MPI_Waitall for that request and an unused MPI_REQUEST_NULL.
The control leaves the null request out.
Cause: `FileRequests` learns the null request's handle only when a file's request has been completed.
"""
from lib.programs import CONTROL, build, figures, mpirun, run, seconds, show, verdict

build(r"""
#include <mpi.h>
int main(int argc, char** argv) {
  enum { BYTES = 256 << 20 };
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; ++step) {
    burn(0.005);
    if (rank == 0 && step == 10) {
      MPI_File file;
      MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
      MPI_File_open(MPI_COMM_SELF, "out.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
      const double began = now();
      MPI_File_iwrite_at(file, 0, calloc(1, BYTES), BYTES, MPI_CHAR, &requests[0]);
      MPI_Waitall(REQUESTS, requests, MPI_STATUSES_IGNORE);
      printf("= wrote %f\n", now() - began);
      MPI_File_close(&file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}""", f"-DREQUESTS={1 if CONTROL else 2}")
done = run([*mpirun(2), "./app"])
print(done.stderr)
sums, wrote = seconds(0), figures(done.stdout)["wrote"]
show(sums)
waited = sum(value for (name, kind), value in sums.items() if kind == "wait" and name.startswith("MPI_Wait"))
verdict(waited < 0.3 * wrote, f"rank 0's {wrote:.2f} s of output as work", f"{waited:.2f} s of it as a wait")
