#!/usr/bin/python3
"""In ticks, a wait for a descriptor that is woken after 8 s is saved as waiting in MPI, if one before it ran out.

An event loop polls MPI and then its pipe. Twice the pipe is silent for 1.2 s. Then the loop awaits a helper's answer.

Promise: M3, docs/mpi-and-kokkos.md: a nap is "a timed wait whose time runs out".
Trigger: the clock cuts the run. CONTROL=1 has steps.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
#include <poll.h>
int ends[2];
void* helper(void* unused) { usleep(10400000); return (void*)write(ends[1], "x", 1); }
int main(int c, char** v) {
  int found;
  pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &found);
  if (pipe(ends) || pthread_create(&thread, 0, helper, 0)) return 1;
  for (volatile int round = 0; round < 3; ++round) {
    MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    poll(&(struct pollfd){ends[0], POLLIN}, 1, round < 2 ? 1200 : -1);
  }
  MPI_Finalize();
}""")
run([*mpirun(1), "./app"], LAGGARD_WINDOWS="steps" if CONTROL else "clock")
show(sums := seconds(0))
wait = of_kind(sums, "wait")
verdict(wait < 3, "2.4 s of waiting", f"{wait:.1f} s")
