#!/usr/bin/python3
"""Time spent inside MPI_Test is booked as the program's work.

Trigger: a rank spins on MPI_Test for a large message (CONTROL=1 uses MPI_Wait). It does no work at all.
"""
from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, polls = atoi(v[1]); const int n = 32 << 20; char* data = malloc(n); memset(data, 1, n);
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double waited = 0, begun = now();
  for (int step = 0; step < 500; ++step) {
    if (rank == 0) { burn(0.002); MPI_Send(data, n, MPI_CHAR, 1, 0, MPI_COMM_WORLD); continue; }
    MPI_Request request; int done = 0;
    waited -= now();
    MPI_Irecv(data, n, MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
    if (polls) while (!done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    else MPI_Wait(&request, MPI_STATUS_IGNORE);
    waited += now();
  }
  if (rank == 1) printf("= waited %f\n= all %f\n", waited, now() - begun);
  MPI_Finalize();
}"""
)
own = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)
sums = seconds(1)
show(sums)
print(call([LAGGARD, "report", "t.lag"]).stdout[:900])
work = of_kind(sums, "work")
verdict(
    work < 0.1 * own["all"],
    f"rank 1 to have {own['all'] - own['waited']:.2f} s of work and {own['waited']:.2f} s of waits",
    f"{work:.2f} s of work and {of_kind(sums, 'wait'):.2f} s of waits",
)
