#!/usr/bin/python3
"""Waiting in an MPI call inside `omp single` is saved as work, if the main thread computes through other such waits.

Trigger: plain use. In each step another thread waits twice in MPI. The main thread computes through the first wait, and
spins at OpenMP's barrier through the second. CONTROL=1 leaves the first out.
"""
from lib.communication_threads import error_of
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <omp.h>
__attribute__((noipa)) void compute(double seconds) { burn(seconds); }
int main(int c, char** v) {
  int level, rank, overlaps = atoi(v[1]); double waited = 0;
  MPI_Init_thread(&c, &v, MPI_THREAD_SERIALIZED, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#pragma omp parallel num_threads(rank ? 1 : 2)
  for (int step = 0; step < 1500; ++step) {
    int calls = omp_get_thread_num() == omp_get_num_threads() - 1;
    if (rank) usleep(2000); else if (!calls || !overlaps) compute(0.002);
    if (calls && overlaps) MPI_Barrier(MPI_COMM_WORLD);
#pragma omp barrier
    if (rank) usleep(2000);
    if (calls) { double began = now(); MPI_Barrier(MPI_COMM_WORLD); waited += now() - began; }
#pragma omp barrier
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}""",
    "-fopenmp",
)
done = run([*mpirun(2), "./app", str(int(not CONTROL))])
print(done.stderr)
show(sums := seconds(0))
waited, saved = figures(done.stdout)["waited"], of_kind(sums, "wait")
error = error_of(*(name for name, kind in sums if kind == "wait"))
verdict(saved > 0.6 * waited and abs(saved - waited) < error + 0.1 * waited, f"{waited:.2f} s of waiting on rank 0",
        f"{saved:.2f} s, give or take {error:.2f} s")
