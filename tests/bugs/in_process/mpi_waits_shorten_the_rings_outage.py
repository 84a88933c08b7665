#!/usr/bin/python3
"""A ring does not grow for MPI's waits, so a program of 150 regions loses steps in an outage of under two minutes.

Promise: R6 and T3. docs/recording.md says that a ring grows with its regions, "so that it still lasts through an
outage of two minutes at ten steps a second".
Trigger: the regions have MPI calls, and the stores are paused for 1,150 steps. Those are five times as quick here.
The control has the same outage, and makes the calls between the regions.
Cause: `laggard_try_region`, which names the waits, widens each row but never calls `Recorder::make_room`.
"""
import os
import signal
import subprocess

from lib.case import until
from lib.exact_sums import lines
from lib.programs import CONTROL, LAGGARD, RECORDER, build, give_up, mpirun, verdict


def stores_below(pid):
    found = []
    try:
        with open(f"/proc/{pid}/cmdline") as words:
            if os.path.realpath(f"/proc/{pid}/exe") == LAGGARD and words.read().split("\0")[1] == "store":
                found.append(pid)
        for task in os.listdir(f"/proc/{pid}/task"):
            with open(f"/proc/{pid}/task/{task}/children") as children:
                found += [store for child in children.read().split() for store in stores_below(int(child))]
    except OSError:
        pass
    return found


build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  enum { REGIONS = 150 };
  int rank, regions[REGIONS];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  for (int i = 0; i < REGIONS; ++i) {
    char name[32];
    sprintf(name, "part %d", i);
    regions[i] = laggard_region(name, LAGGARD_WORK);
  }
  for (int step = 0; step < 1400; ++step) {
    if (step == 200 || step == 1350) fclose(fopen(step == 200 ? "began" : "ended", "w"));
    for (int i = 0; i < REGIONS; ++i) {
      laggard_begin(regions[i]);
      if (rank == i % 2) burn(0.02 / REGIONS);
      if (WAITS_INSIDE) MPI_Barrier(MPI_COMM_WORLD);
      laggard_end(regions[i]);
      if (!WAITS_INSIDE) MPI_Barrier(MPI_COMM_WORLD);
    }
    laggard_step();
  }
  MPI_Finalize();
}""", f"-DWAITS_INSIDE={int(not CONTROL)}", *RECORDER)
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(2), "./app"], stdin=subprocess.DEVNULL)
stores = stores_below(job.pid) if until(lambda: os.path.exists("began"), 60) else []
for store in stores:
    os.kill(store, signal.SIGSTOP)
has_ended = until(lambda: os.path.exists("ended"), 90, pause=0.02)
for store in stores:
    os.kill(store, signal.SIGCONT)
if len(stores) != 3 or not has_ended:
    job.terminate()
if job.wait() != 0:
    give_up("the job failed, or its stores were not found")
lost = sum(window["steps"] for window in lines("windows", "t.lag") if window.get("reason") == "ring_full")
verdict(lost == 0, "no step lost in an outage of 1150 steps", f"{lost} steps in `ring_full` gaps")
