#!/usr/bin/python3
"""A loop that polls MPI, and rests in a call that has no time limit of its own, is booked as work.

Promise: M3, polling is waiting.
Trigger: between its MPI_Test calls the rank reads a timer's descriptor. The control naps with usleep.
Nothing tells that read from one of the program's input through a pipe, which is work. So it must be undecided.
That holds for the steps before the agent's first samples too. The reads' own time on the processor is work.
"""
from collections import Counter

from lib.programs import CONTROL, build, figures, judge_kinds, mpirun, of_kind, rows, run, show, verdict

build(r"""
#include <mpi.h>
#include <sys/timerfd.h>
static double ran(void) {
  struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec * 1e-9;
}
int main(int argc, char** argv) {
  int rank, done; long rings; double waited = 0, worked = 0, busy = 0;
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, NULL);
  MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 50; ++step) {
    MPI_Request request;
    if (step == 10 && rank == 0) printf("= early %f\n= early_wait %f\n", worked + busy, waited);
    if (step == 10) waited = worked = busy = 0;
    worked -= now();
    burn(rank == 1 ? 0.04 : 0.01);
    worked += now();
    waited -= now(), busy -= ran();
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) NAPS ? usleep(1000) : read(timer, &rings, 8);
    waited += now(), busy += ran();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n= worked %f\n= busy %f\n", waited, worked, busy);
  MPI_Finalize();
}""", f"-DNAPS={int(CONTROL)}")
true = figures(run([*mpirun(2), "./app"]).stdout)
early, sums = Counter(), Counter()
for row in rows():
    if row["rank"] == "0":
        (sums if int(row["first_step"]) >= 10 else early)[row["region"], row["kind"]] += int(row["ns"] or 0) / 1e9
show(sums)
came = of_kind(early, "work")
print(f"The first steps have {came:.2f} s of work for {true['early']:.2f}")
if came > true["early"] + 0.15 * true["early_wait"]:
    verdict(False, "no more work in them than in later ones", "more")
judge_kinds(sums, true["worked"], true["waited"], 0 if CONTROL else true["waited"],
            slack=true["busy"] + 0.15 * true["waited"])
