#!/usr/bin/python3
"""While the agent is paused, a rank's sleep for its communication thread is saved as exact work in its own region.

Promise: M3, B5 and T3. A pause may cost time, but no right answer.
Trigger: the agent is stopped for 300 steps, or 12 s. The control leaves it alone.
Cause: the path file has marks for only the last seconds. All older waits are taken from one region, or from none.
"""
import os
import signal
import subprocess

from lib.case import until
from lib.exact_sums import lines, require_no_gap
from lib.programs import CONTROL, LAGGARD, RECORDER, agents_below, build, give_up, mpirun, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <semaphore.h>
enum { STEPS = 400 };
static sem_t go, done;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) { sem_wait(&go); MPI_Barrier(MPI_COMM_WORLD); sem_post(&done); }
  return unused;
}
int main(int argc, char** argv) {
  int level, rank;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int exchanges[] = {laggard_region("halo", LAGGARD_WORK), laggard_region("norm", LAGGARD_WORK)};
  sem_init(&go, 0, 0);
  sem_init(&done, 0, 0);
  pthread_create(&thread, NULL, communicate, NULL);
  for (int step = 0; step < STEPS; ++step) {
    const int exchange = exchanges[step % 2];
    if (step == 50 || step == 350) fclose(fopen(step == 50 ? "began" : "ended", "w"));
    laggard_begin(solve); burn(rank == 0 ? 0.01 : 0.04); laggard_end(solve);
    laggard_begin(exchange); sem_post(&go); sem_wait(&done); laggard_end(exchange);
    laggard_step();
  }
  pthread_join(thread, NULL);
  MPI_Finalize();
}""", *RECORDER)
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(2), "./app"], stdin=subprocess.DEVNULL)
agents = until(lambda: os.path.exists("began") and agents_below(job.pid), 30)
for agent in [] if CONTROL else agents or []:
    os.kill(agent, signal.SIGSTOP)
until(lambda: os.path.exists("ended"), 60)
for agent in agents or []:
    os.kill(agent, signal.SIGCONT)
if job.wait() != 0 or not agents:
    give_up("the job failed, or its agent was not found")
require_no_gap()
sums = seconds(0)
show(sums)
regions = lines("info", "t.lag")[0]["regions"]
error = sum(region.get("sampling_error_ns", 0) for region in regions if region["name"] in ("halo", "norm")) / 1e9
came = sums["halo", "work"] + sums["norm", "work"]
verdict(came < 1.5, "under 1.5 s of work in 12 s of exchanges", f"{came:.2f} s, give or take {error:.2f} s")
