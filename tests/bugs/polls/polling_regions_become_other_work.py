#!/usr/bin/python3
"""Time in a program's own regions is saved as `other work`, if they call MPI_Test as they compute.

Trigger: plain use. Each of 40 regions, as in the brief, starts an exchange, computes with an MPI_Test now and then,
and waits. The regions are all equally long. Some get a fifth of their time or less, and `other work`, which the
program does not have, is the largest region of the run.
CONTROL=1 leaves out the MPI_Test.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank, region[40], polls = atoi(v[1]); char name[20]; double computed[40] = {0};
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  for (int k = 0; k < 40; ++k) { sprintf(name, "field%02d", k); region[k] = laggard_region(name, LAGGARD_WORK); }
  for (int step = 0; step < 200; ++step) {
    for (int k = 0; k < 40; ++k) {
      MPI_Request requests[2]; int in, out = 0, done;
      laggard_begin(region[k]);
      MPI_Irecv(&in, 1, MPI_INT, 1 - rank, k, MPI_COMM_WORLD, &requests[0]);
      for (int part = 0; part < 10; ++part) {
        if (polls) MPI_Test(&requests[0], &done, MPI_STATUS_IGNORE);
        computed[k] -= now(); burn(0.0001); computed[k] += now();
      }
      MPI_Isend(&out, 1, MPI_INT, 1 - rank, k, MPI_COMM_WORLD, &requests[1]);
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
      laggard_end(region[k]);
    }
    laggard_step();
  }
  for (int k = 0; k < 40 && rank == 0; ++k) printf("= field%02d %f\n", k, computed[k]);
  laggard_finish();
  MPI_Finalize();
}""",
    *RECORDER,
)
own = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)
sums = seconds(0)
show(sums)
other, whole = sums["other work", "work"], sum(own.values())
least = min(sums[name, "work"] / true for name, true in own.items())
verdict(
    other < 0.01 * whole,
    f"all {whole:.1f} s of computing in the program's regions",
    f"{other:.1f} s in `other work`; one region has {least:.0%} of its time",
)
