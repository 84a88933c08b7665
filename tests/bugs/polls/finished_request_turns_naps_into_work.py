#!/usr/bin/python3
"""A loop that tests its requests and naps is booked as work, if the last request that it tests has completed.

Trigger: plain use. A halo exchange tests its receive and its send in turn, and naps until both are done. The send
completes at once, and MPI_Test of a null request says true from then on. Rank 1 has three times rank 0's work, and
the answer is "100% work. Load balance is 1.00". Without the naps, a fifth of the waiting is work.
CONTROL=1 does not test a request again once it has completed.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, skips = atoi(v[1]); double waited = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) {
    MPI_Request requests[2]; int in, out = 0, done[2] = {0, 0};
    burn(rank == 1 ? 0.03 : 0.01);
    waited -= now();
    MPI_Irecv(&in, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(&out, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
    for (;;) {
      for (int k = 0; k < 2; ++k) if (!skips || !done[k]) MPI_Test(&requests[k], &done[k], MPI_STATUS_IGNORE);
      if (done[0] && done[1]) break;
      usleep(200);
    }
    waited += now();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, waited = seconds(0), figures(done.stdout)["waited"]
show(sums)
verdict(
    of_kind(sums, "wait") > 0.5 * waited, f"rank 0 to have {waited:.2f} s of waits", f"{of_kind(sums, 'wait'):.2f} s"
)
