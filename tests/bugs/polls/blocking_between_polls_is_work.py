#!/usr/bin/python3
"""A loop that polls MPI, and rests in a call that has no time limit of its own, is booked as work.

Promise: M3, polling is waiting.
Trigger: between its MPI_Test calls the rank reads a timer's descriptor. The control naps with usleep.
Cause: nothing tells that read from one of the program's input, which is work.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
#include <sys/timerfd.h>
int main(int argc, char** argv) {
  int rank, done; long rings; double waited = 0;
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, NULL);
  MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 50; ++step) {
    MPI_Request request;
    burn(rank == 1 ? 0.04 : 0.01);
    waited -= now();
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) NAPS ? usleep(1000) : read(timer, &rings, 8);
    waited += now();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}""", f"-DNAPS={int(CONTROL)}")
waited = figures(run([*mpirun(2), "./app"]).stdout)["waited"]
show(sums := seconds(0))
wait = of_kind(sums, "wait")
verdict(wait > 0.5 * waited, f"rank 0 to have {waited:.2f} s of waits", f"{wait:.2f} s")
