#!/usr/bin/python3
"""With 40 own regions that call MPI, a wait that grows later in the run is `other waits`, under no region.

Trigger: plain use. Each of 40 regions makes two collective calls, and has one slow spell. Later a new region,
`remesh`, makes rank 0 wait for 6 s, an eighth of the run. That wait gets no name.
CONTROL=1 has the same time in 4 regions in place of 40.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank, region[40], count = atoi(v[1]); char name[20]; double x = 1, sum, waited = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  for (int k = 0; k < 40; ++k) {
    sprintf(name, "field%02d", k % count); region[k] = laggard_region(name, LAGGARD_WORK);
  }
  int remesh = laggard_region("remesh", LAGGARD_WORK);
  for (int step = 0; step < 290; ++step) {
    for (int k = 0; k < 40; ++k) {
      laggard_begin(region[k]);
      // Each region has a slow spell of rank 1 once, in each half.
      usleep(rank == 1 && step == k ? 450000 : 100); MPI_Barrier(MPI_COMM_WORLD);
      usleep(rank == 1 && step == k ? 450000 : 100);
      MPI_Allreduce(&x, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
      laggard_end(region[k]);
    }
    if (step >= 40) {
      laggard_begin(remesh);
      usleep(rank == 1 ? 25000 : 100);
      waited -= now(); MPI_Barrier(MPI_COMM_WORLD); waited += now();
      laggard_end(remesh);
    }
    laggard_step();
  }
  if (rank == 0) printf("= waited %f\n", waited);
  laggard_finish();
  MPI_Finalize();
}""",
    *RECORDER,
)
waited = figures(run([*mpirun(2), "./app", "4" if CONTROL else "40"]).stdout)["waited"]
sums = seconds(0)
show(sums)
named = sums["MPI_Barrier in remesh", "wait"]
verdict(
    named > 0.8 * waited,
    f"{waited:.1f} s in `MPI_Barrier in remesh`",
    f"{named:.1f} s, and {sums['other waits', 'wait']:.1f} s in `other waits`",
)
