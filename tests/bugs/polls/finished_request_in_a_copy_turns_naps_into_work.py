#!/usr/bin/python3
"""A loop of polls and naps is all work if its last request has completed, and the polls do not differ by address.

Trigger: plain use: the loop asks about each of two requests, and naps. It does so in four ways: with
MPI_Request_get_status, on a copy of each handle, with MPI_Testall on one, and with 2 us between the tests,
as in Python. CONTROL=1 calls MPI_Test on the requests in place.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

IN_PLACE = "MPI_Test(requests + i, &done, MPI_STATUS_IGNORE);"
WAYS = {
    "status": "MPI_Request_get_status(requests[i], &done, MPI_STATUS_IGNORE);",
    "copy": "MPI_Request one = requests[i]; MPI_Test(&one, &done, MPI_STATUS_IGNORE); requests[i] = one;",
    "array": "MPI_Request one = requests[i]; MPI_Testall(1, &one, &done, MPI_STATUSES_IGNORE); requests[i] = one;",
    "gap": IN_PLACE + "for (double end = now() + 2e-6; now() < end;) {}",
}
PROGRAM = r"""
#include <mpi.h>
__attribute__((noipa)) void solve(double seconds) { burn(seconds); }
int main(int c, char** v) {
  int rank, in, done; double waited = 0; MPI_Request requests[2];
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 60; ++step) {
    solve(rank ? 0.03 : 0.01);
    double began = now();
    MPI_Irecv(&in, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, requests);
    MPI_Isend(&rank, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, requests + 1);
    for (int all = 0; !all;) {
      all = 1;
      for (int i = 0; i < 2; ++i) { ASK all &= done; }
      if (!all) usleep(200);
    }
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    waited += now() - began;
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
shares = {}
for way, ask in WAYS.items():
    build(PROGRAM.replace("ASK", IN_PLACE if CONTROL else ask))
    waited = figures(run([*mpirun(2), "./app"], out=f"{way}.lag").stdout)["waited"]
    show(sums := seconds(0, f"{way}.lag"))
    shares[way] = round(of_kind(sums, "wait") / waited, 2)
verdict(min(shares.values()) > 0.8, "nearly all of rank 0's waiting", shares)
