#!/usr/bin/python3
"""Independent output is saved as waiting if the program polls it with MPI_Request_get_status.

Trigger: rank 0 alone writes with MPI_File_iwrite_at, and polls until that is done. This brings
nonblocking_output_is_a_wait back. Open MPI only: MPICH 4.0 never completes such a poll. CONTROL=1 uses MPI_Test.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
char data[1 << 25]; MPI_File file;
__attribute__((noipa)) void output(void) {
  MPI_Request request;
  MPI_File_iwrite_at(file, 0, data, sizeof data, MPI_CHAR, &request);
  for (int done = 0; !done;) ASK, &done, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}
int main(int c, char** v) {
  int rank; double wrote = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_File_open(MPI_COMM_SELF, "out", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (int step = 0; step < 150; ++step) {
    burn(0.01);
    double began = now();
    if (rank == 0) output();
    wrote += now() - began;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) { printf("= wrote %f\n", wrote); MPI_File_close(&file); }
  MPI_Finalize();
}""".replace("ASK", "MPI_Test(&request" if CONTROL else "MPI_Request_get_status(request")
)
done = run([*mpirun(2), "./app"])
print(done.stderr)
sums = seconds(0)
show(sums)
wrote, waits = figures(done.stdout)["wrote"], of_kind(sums, "wait")
verdict(waits < 0.3 * wrote, f"{wrote:.2f} s of output as work", f"{waits:.2f} s of waiting")
