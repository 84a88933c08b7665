#!/usr/bin/python3
"""If the agent hangs, kept rows give the work on every later path to the routine that only calls MPI after it.

Promise: M8, and docs/mpi-and-kokkos.md: what samples cannot place "stays with the function around it", and rows have
the same names "if they are kept and closed later". `halo` does no work, and is not around `advect`.
Trigger: the agent is stopped for good before the second loop. The control leaves it running.
Cause: a site whose stack nobody had unwound had one frame, which was taken for the function around the whole stretch.
"""
import os
import signal
import subprocess

from lib.case import until
from lib.exact_sums import require_no_gap
from lib.programs import CONTROL, LAGGARD, agents_below, build, give_up, mpirun, seconds, show, verdict

build(r"""
#include <mpi.h>
__attribute__((noipa)) void advect(void) { burn(0.01); }
__attribute__((noipa)) void halo(void) { MPI_Barrier(MPI_COMM_WORLD); asm(""); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (double end = now() + 3; now() < end;) { advect(); halo(); }
  fclose(fopen("spun-up", "w"));
  while (access("go", F_OK) != 0) usleep(1000);
  for (double end = now() + 8; now() < end;) { advect(); halo(); }
  MPI_Finalize();
}""")
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app"], stdin=subprocess.DEVNULL)
agents = agents_below(job.pid) if until(lambda: os.path.exists("spun-up"), 30, 0.01) else []
for agent in [] if CONTROL else agents:
    os.kill(agent, signal.SIGSTOP)
open("go", "w").close()
if job.wait(timeout=90) != 0 or not agents:
    give_up("the job failed, or had no agent")
require_no_gap()
sums = seconds(0)
show(sums)
verdict(sums["halo", "work"] < 1, "no work in halo", f"{sums['halo', 'work']:.2f} s")
