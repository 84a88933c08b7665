#!/usr/bin/python3
"""Waiting in an MPI call inside `omp single` is saved as work, and the rank that only waits is told to fix its threads.

Trigger: plain use, with OpenMP's default settings: the step's collective is in `omp single`. When another thread
takes it, the main thread spins at the closing barrier and does not sleep, so that wait is `main (idle threads)`, a
work region. Nothing says so. CONTROL=1 uses `omp master` and a barrier.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int rank; double waited;
__attribute__((noipa)) void compute(void) { burn(rank == 1 ? 0.004 : 0.002); }
int main(int c, char** v) {
  int level;
  MPI_Init_thread(&c, &v, MPI_THREAD_SERIALIZED, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#pragma omp parallel num_threads(2)
  for (int step = 0; step < 1500; ++step) {
    compute();
#pragma omp barrier
#pragma omp WHO
    { double began = now(); MPI_Barrier(MPI_COMM_WORLD); waited += now() - began; }
#pragma omp barrier
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}""".replace("WHO", "master" if CONTROL else "single"),
    "-fopenmp",
)
done = run([*mpirun(2), "./app"])
print(done.stderr)
sums = seconds(0)
show(sums)
waited, saved = figures(done.stdout)["waited"], of_kind(sums, "wait")
verdict(saved > 0.9 * waited, f"{waited:.2f} s of waiting on rank 0", f"{saved:.2f} s")
