#!/usr/bin/python3
"""Short tasks amid long spins are saved as waiting, if the rank shares its core.

Promise: M3, the time between polls is work.
Trigger: a rank spins on MPI_Iprobe 100,000 times, and then does a task of 2 ms, on a core with one busy neighbour.
CONTROL=1 starts no neighbour.
Cause: a pause between two polls was taken for a loss of the core if it was like those inside the polls.
"""
import os
import subprocess
import sys

from lib.programs import CONTROL, build, figures, judge_kinds, mpirun, run, seconds, show

build(r"""
#include <mpi.h>
int main(int c, char** v) {
  int found; double worked = 0;
  MPI_Init(&c, &v);
  const double began = now();
  for (int task = 0; task < 200; ++task) {
    for (int poll = 0; poll < 100000; ++poll) MPI_Iprobe(0, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    worked -= now();
    burn(0.002);
    worked += now();
  }
  printf("= worked %f\n= waited %f\n", worked, now() - began - worked);
  MPI_Finalize();
}""")
on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
neighbour = [] if CONTROL else [subprocess.Popen([*on_one_core, sys.executable, "-c", "while True: pass"])]
try:
    true = figures(run([*mpirun(1), *on_one_core, "./app"], OMPI_MCA_mpi_yield_when_idle="0").stdout)
finally:
    for process in neighbour:
        process.kill()
show(sums := seconds(0))
judge_kinds(sums, true["worked"], true["waited"], most_undecided=0.3, slack=0.15)
