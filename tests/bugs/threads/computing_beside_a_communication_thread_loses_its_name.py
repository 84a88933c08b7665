#!/usr/bin/python3
"""Beside a communication thread, the main thread's computing is saved as sleep of the function that waits.

Trigger: plain use, as on the master of mpi4py.futures: the main thread computes in reduce(), and then sleeps until a
thread has made an MPI call. It sleeps nowhere else. CONTROL=1 makes the call on the main thread.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
int rank; sem_t go, done;
__attribute__((noipa)) void reduce(void) { burn(0.1); }
__attribute__((noipa)) void task(void) { burn(0.6); }
void* talk(void* unused) { for (;;) { sem_wait(&go); MPI_Barrier(MPI_COMM_WORLD); sem_post(&done); } }
__attribute__((noipa)) void collect(int direct) {
  if (direct) MPI_Barrier(MPI_COMM_WORLD); else { sem_post(&go); sem_wait(&done); }
  asm("");
}
int main(int c, char** v) {
  int level; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&thread, 0, talk, 0);
  for (int step = 0; step < 25; ++step) { rank ? task() : reduce(); collect(rank || atoi(v[1])); }
  MPI_Finalize();
}"""
)
print(run([*mpirun(2), "./app", str(int(CONTROL))]).stderr)
sums = seconds(0)
show(sums)
regions = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["regions"]
error = sum(region.get("sampling_error_ns") or 0 for region in regions if region["name"] == "reduce") / 1e9
saved = sums["reduce", "work"]
verdict(abs(saved - 2.5) <= max(error, 0.3), "2.5 s in reduce", f"{saved:.2f} s, with a stated error of {error:.2f} s")
