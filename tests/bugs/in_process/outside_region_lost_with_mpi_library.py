#!/usr/bin/python3
"""laggard_outside holds only until the first MPI call, if the MPI library started the recorder.

Trigger: a program that calls laggard_outside is linked with laggard-mpi, or run with --mpi (CONTROL=1: neither).
"""
from lib.programs import CONTROL, RECORDER, WITH_MPI_LIBRARY, build, mpirun, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  MPI_Init(&c, &v); laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  laggard_outside(laggard_region("coupler", LAGGARD_WAIT));
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 40; ++step) {
    laggard_begin(solve); burn(0.005); MPI_Barrier(MPI_COMM_WORLD); laggard_end(solve);
    usleep(25000); laggard_step();
  }
  MPI_Finalize();
}""",
    *(RECORDER if CONTROL else WITH_MPI_LIBRARY),
)
run([*mpirun(2), "./app"])
sums = seconds(0)
show(sums)
verdict(sums["coupler", "wait"] > 0.9, "1.0 s in the outside region, a wait", f"{sums['coupler', 'wait']:.2f} s")
