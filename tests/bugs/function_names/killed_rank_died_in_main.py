#!/usr/bin/python3
"""A rank that is killed in converge() "died in main", and its last moments are saved as `main`.

Promise: a killed run keeps the region in which each rank was (O8, docs/groups.md).
Trigger: plain use, in one run of five: the agent's last look comes well after the death. Here the agent is paused for
2 s, so that it always does. CONTROL=1 kills the rank in an MPI call, which needs no samples.
"""
import os
import signal
import subprocess
import time

from lib.case import until
from lib.programs import CONTROL, LAGGARD, agents_below, build, give_up, mpirun, seconds, show, verdict

build(r"""
#include <mpi.h>
__attribute__((noinline)) void converge(void) { burn(60); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("%d\n", getpid()), fflush(stdout);
  HANG;
  MPI_Finalize();
}
""", "-DHANG=" + ("MPI_Probe(0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)" if CONTROL else "converge()"))
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app"], stdin=subprocess.DEVNULL,
                       stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
rank = int(job.stdout.readline())
agent, *_ = until(lambda: agents_below(job.pid), 30) or give_up("no agent")
time.sleep(4)
os.kill(agent, signal.SIGSTOP)
os.kill(rank, signal.SIGKILL)
time.sleep(2)
os.kill(agent, signal.SIGCONT)
said = " ".join(job.communicate()[1].split())
if "rank 0 died in " not in said:
    give_up(said)
show(seconds(0))
place = said.split("rank 0 died in ")[1].split(",")[0]
function = "MPI_Probe in main" if CONTROL else "converge (a guess from earlier samples)"
verdict(place == function, function, place)
