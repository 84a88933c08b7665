#!/usr/bin/python3
"""A rank that shares its core is shown as waiting in MPI_Test, if it tests two requests in a row as it computes.

Trigger: the ranks compute in pieces of 1 ms, and after each they test the requests of four neighbours (CONTROL=1:
of one). Another process takes half of rank 1's core. No rank ever sleeps or spins on a poll.
"""
import atexit
import os
import subprocess
import sys

from lib.programs import CONTROL, build, figures, give_up, mpirun, of_kind, run, seconds, show, verdict

cores = sorted(os.sched_getaffinity(0))
if len(cores) < 2:
    give_up("this needs two cores")
build(
    r"""
#include <mpi.h>
#include <sched.h>
static void pin(int core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}
static volatile int over;
static double computed;
__attribute__((noinline)) void compute(void) {
  computed -= now();
  volatile double x = 1;
  for (int i = 0; i < 200000; ++i) x = x * 1.0000001;
  computed += now();
}
int main(int c, char** v) {
  int rank, in[4], done, tested = atoi(v[1]);
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pin(atoi(v[2 + rank]));
  for (int step = 0; step < 100; ++step) {
    MPI_Request requests[4];
    for (int n = 0; n < 4; ++n) MPI_Irecv(&in[n], 1, MPI_INT, 1 - rank, n, MPI_COMM_WORLD, &requests[n]);
    for (int piece = 0; piece < 40; ++piece) {
      compute();
      for (int n = 0; n < tested; ++n) MPI_Test(&requests[n], &done, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int n = 0; n < 4; ++n) MPI_Send(&rank, 1, MPI_INT, 1 - rank, n, MPI_COMM_WORLD);
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
  }
  if (rank == 1) printf("= computed %f\n", computed);
  MPI_Finalize();
}"""
)
other = subprocess.Popen(
    [sys.executable, "-c", "while True: pass"], preexec_fn=lambda: os.sched_setaffinity(0, {cores[1]})
)
atexit.register(other.kill)
done = run(
    [*mpirun(2), "./app", "1" if CONTROL else "4", str(cores[0]), str(cores[1])], OMPI_MCA_mpi_yield_when_idle="0"
)
other.kill()
print(done.stderr)
sums, true = seconds(1), figures(done.stdout)["computed"]
show(sums)
verdict(
    of_kind(sums, "work") > 0.9 * true,
    f"rank 1 to have {true:.2f} s of work",
    f"{of_kind(sums, 'work'):.2f} s of work and {of_kind(sums, 'wait'):.2f} s of waits",
)
