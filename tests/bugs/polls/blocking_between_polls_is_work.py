#!/usr/bin/python3
"""A loop that polls MPI, and rests in a call that has no time limit of its own, is booked as work.

Promise: M3, polling is waiting.
Trigger: between its MPI_Test calls the rank reads a timer's descriptor. The control naps with usleep.
Nothing tells that read from one of the program's input through a pipe, which is work. So it must be undecided.
"""
from lib.programs import CONTROL, build, figures, judge_kinds, mpirun, run, seconds, show

build(r"""
#include <mpi.h>
#include <sys/timerfd.h>
int main(int argc, char** argv) {
  int rank, done; long rings; double waited = 0, worked = 0;
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, NULL);
  MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 50; ++step) {
    MPI_Request request;
    worked -= now();
    burn(rank == 1 ? 0.04 : 0.01);
    worked += now();
    waited -= now();
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) NAPS ? usleep(1000) : read(timer, &rings, 8);
    waited += now();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n= worked %f\n", waited, worked);
  MPI_Finalize();
}""", f"-DNAPS={int(CONTROL)}")
true = figures(run([*mpirun(2), "./app"]).stdout)
show(sums := seconds(0))
judge_kinds(sums, true["worked"], true["waited"], 0 if CONTROL else true["waited"], slack=0.15 * true["waited"])
