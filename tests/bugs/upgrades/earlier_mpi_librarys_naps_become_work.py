#!/usr/bin/python3
"""The waiting between polls that release 1908e41's MPI library timed is saved as work, and nothing says so.

Trigger: a program that was linked with the release's liblaggard_mpi (beside LAGGARD_1_2) waits in a loop of
MPI_Test and usleep, under an agent of this build that preloads nothing (--no-mpi, or roles started by hand). By
reading, rows that the release kept and this build closes go the same way.
CONTROL=1 lets `run` preload this build's library.
"""
import os

from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

old = os.path.dirname(os.environ["LAGGARD_1_2"])
build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, done; double waited = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 80; ++step) {
    MPI_Request request;
    burn(rank == 1 ? 0.04 : 0.01);
    waited -= now();
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) usleep(500);
    waited += now();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}""",
    f"-L{old}",
    f"-Wl,-rpath,{old}",
    "-Wl,--no-as-needed",
    "-llaggard_mpi",
    "-llaggard",
)
done = run([*mpirun(2), "./app"], *([] if CONTROL else ["--no-mpi"]))
print(done.stderr)
sums, waited = seconds(0), figures(done.stdout)["waited"]
show(sums)
wait = of_kind(sums, "wait")
verdict(wait > 0.5 * waited, f"rank 0 to have {waited:.2f} s of waits", f"{wait:.2f} s")
