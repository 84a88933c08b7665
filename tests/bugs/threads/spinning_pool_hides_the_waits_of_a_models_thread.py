#!/usr/bin/python3
"""A thread runs the whole model, and its waits in MPI are saved as work if its OpenMP workers spin when idle.

Trigger: the main thread only joins that thread, so it never wakes. Rank 0 has five times the work.
CONTROL=1 has OMP_WAIT_POLICY=passive.
Cause: a worker that was awake counted as being at work.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
static int rank;
static double waited;
static void* model(void* unused) {
  for (int step = 0; step < 60; ++step) {
#pragma omp parallel num_threads(1 + rank)
    burn(rank == 0 ? 0.1 : 0.02);
    waited -= now();
    MPI_Barrier(MPI_COMM_WORLD);
    waited += now();
  }
  return unused;
}
int main(void) {
  pthread_t thread;
  MPI_Init_thread(0, 0, MPI_THREAD_SERIALIZED, &rank);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&thread, 0, model, 0);
  pthread_join(thread, 0);
  if (rank == 1) printf("= waited %f\n", waited);
  MPI_Finalize();
}""", "-fopenmp")
waited = figures(run([*mpirun(2), "./app"], OMP_WAIT_POLICY="passive" if CONTROL else "active").stdout)["waited"]
show(sums := seconds(1))
came = of_kind(sums, "wait")
verdict(0.8 * waited < came < 1.1 * waited, f"{waited:.2f} s of waiting in rank 1", f"{came:.2f} s")
