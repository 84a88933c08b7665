#!/usr/bin/python3
"""One rank's independent output is booked as waiting if it is nonblocking, and the report finds nothing.

Trigger: plain use. In each step rank 0 alone writes a file of its own with MPI_File_iwrite_at and MPI_Wait, and
holds the other rank up. The answer is "No process or host stands out".
CONTROL=1 writes the same data with MPI_File_write_at.
"""
from lib.programs import CONTROL, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, blocks = atoi(v[1]); const int n = 64 << 20; char* data = malloc(n); memset(data, 1, n);
  MPI_File file; MPI_Request request; double wrote = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_File_open(MPI_COMM_SELF, "out.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (int step = 0; step < 100; ++step) {
    burn(0.005);
    wrote -= now();
    if (rank == 0 && blocks) MPI_File_write_at(file, 0, data, n, MPI_CHAR, MPI_STATUS_IGNORE);
    if (rank == 0 && !blocks) {
      MPI_File_iwrite_at(file, 0, data, n, MPI_CHAR, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    wrote += now();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 0) { MPI_File_close(&file); printf("= wrote %f\n", wrote); }
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, wrote = seconds(0), figures(done.stdout)["wrote"]
show(sums)
waited = sum(value for (name, kind), value in sums.items() if kind == "wait" and name.startswith("MPI_Wait"))
verdict(waited < 0.3 * wrote, f"rank 0's {wrote:.2f} s of output as work", f"{waited:.2f} s of it as a wait")
