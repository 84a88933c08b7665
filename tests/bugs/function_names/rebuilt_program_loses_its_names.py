#!/usr/bin/python3
"""A program is rebuilt while it runs, and then its agent is replaced. All later time has only the file's name.

Promise: M8, and docs/mpi-and-kokkos.md: "Rows have the same names if the agent is replaced".
Trigger: the rebuild. The control only kills the agent.
Cause: a file was given its addresses by the number of entries in a table that the right file did not add to, so it lay
over the rebuilt one.
"""
import os
import signal
import subprocess

from lib.case import until
from lib.programs import CONTROL, LAGGARD, agents_below, build, give_up, mpirun, seconds, show, verdict

PROGRAM = r"""
#include <mpi.h>
#include <sys/stat.h>
__attribute__((noipa)) void advect(void) { burn(0.01); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (double end = now() + 10; now() < end;) {
    advect(); MPI_Barrier(MPI_COMM_WORLD);
    if (now() > end - 7.5) mknod("begun", 0600, 0);
  }
  MPI_Finalize();
}"""
build(PROGRAM)
build(PROGRAM, "-O1", out="rebuilt")
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app"], stdin=subprocess.DEVNULL)
agents = agents_below(job.pid) if until(lambda: os.path.exists("begun"), 30) else []
if not CONTROL:
    os.rename("rebuilt", "app")
for agent in agents:
    os.kill(agent, signal.SIGKILL)
if job.wait(timeout=80) != 0 or not agents:
    give_up("the job failed, or had no agent")
sums = seconds(0)
show(sums)
verdict(sums["advect", "work"] > 7, "10 s in advect", f"{sums['advect', 'work']:.2f} s")
