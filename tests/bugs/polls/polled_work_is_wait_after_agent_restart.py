#!/usr/bin/python3
"""Computing between polls is saved as waiting, for as long as the agent was away.

Trigger: the ranks compute for 5 s with an MPI_Iprobe every 5 ms, and never sleep. The agent is paused 1 s in, and
killed 5 s later, just after their end (CONTROL=1 leaves it alone). `run` starts another. A program of 0.1 s showed
it with no fault.
"""
import signal
import time
import os
import subprocess

from lib.case import until
from lib.programs import CONTROL, LAGGARD, agents_below, build, give_up, mpirun, of_kind, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int found; MPI_Init(&c, &v); fclose(fopen("begun", "w"));
  for (double end = now() + 5; now() < end;) {
    burn(0.005); MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}"""
)
job = subprocess.Popen(
    [LAGGARD, "run", "--out", "t.lag", "--", *mpirun(2), "./app"],
    stdin=subprocess.DEVNULL,
    stderr=subprocess.PIPE,
    text=True,
)
while not os.path.exists("begun") and job.poll() is None:
    time.sleep(0.05)
time.sleep(1)
agents = until(lambda: agents_below(job.pid), 3)
if not agents:
    job.wait()
    give_up("no agent")
if not CONTROL:
    os.kill(agents[0], signal.SIGSTOP)
    time.sleep(5)
    os.kill(agents[0], signal.SIGKILL)
print(job.communicate(timeout=70)[1][-900:])
sums = seconds(1)
show(sums)
verdict(
    of_kind(sums, "wait") < 0.5,
    "5 s of work and next to no waits",
    f"{of_kind(sums, 'work'):.2f} s of work and {of_kind(sums, 'wait'):.2f} s of waits",
)
