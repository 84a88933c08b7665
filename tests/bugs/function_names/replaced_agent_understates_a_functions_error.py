#!/usr/bin/python3
"""A function is called from a new place while the agent is down. Its total lacks that time, and so does its error.

Promise: M8, a rank's total in a sampled function is within `sampling_error_ns`.
Trigger: the agent is stopped from 2.5 s before the second loop to its end, and then killed.
The control leaves it running.
Cause: a meter's unexplained time counted only for the functions that samples had shown in that meter.
"""
import json
import os
import signal
import subprocess

from lib.case import until
from lib.exact_sums import require_no_gap
from lib.programs import CONTROL, LAGGARD, agents_below, build, call, give_up, mpirun, seconds, show, verdict

build(r"""
#include <mpi.h>
#include <sys/stat.h>
__attribute__((noipa)) void advect(void) { burn(0.01); }
__attribute__((noipa)) void halo(void) { MPI_Barrier(MPI_COMM_WORLD); asm(""); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (double end = now() + 6; now() < end;) {
    advect(); halo();
    if (now() > end - 2.5) mknod("spun-up", 0600, 0);
  }
  for (double end = now() + 12; now() < end;) { advect(); halo(); }
  fclose(fopen("done", "w"));
  sleep(2);
  MPI_Finalize();
}""")
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app"], stdin=subprocess.DEVNULL)
agents = agents_below(job.pid) if until(lambda: os.path.exists("spun-up"), 30, 0.01) else []
for agent in [] if CONTROL else agents:
    os.kill(agent, signal.SIGSTOP)
until(lambda: os.path.exists("done"), 30)
for agent in agents:
    os.kill(agent, signal.SIGKILL)
if job.wait(timeout=80) != 0 or not agents:
    give_up("the job failed, or had no agent")
require_no_gap()
sums = seconds(0)
show(sums)
regions = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["regions"]
error = sum(region["sampling_error_ns"] for region in regions if region["name"] == "advect") / 1e9
came = sums["advect", "work"]
verdict(abs(came - 18) <= error + 0.3, "18 s in advect, within the stated error", f"{came:.2f} s ± {error:.2f} s")
