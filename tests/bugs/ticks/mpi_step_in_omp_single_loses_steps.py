#!/usr/bin/python3
"""With the step's collective in `omp single`, ranks end different steps, and a rank is said to have finished early.

Trigger: MPI_THREAD_SERIALIZED, MPI_Allreduce in `omp single`, and --mpi-step MPI_Allreduce. Both ranks do the same
work in all 60 steps. Short naps choose which thread comes first, which is otherwise chance.
CONTROL=1: the main thread always comes first.
"""
from lib.programs import CONTROL, build, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
#include <omp.h>
int main(int c, char** v) {
  int given, rank, varies = atoi(v[1]); volatile int taken = -1;
  MPI_Init_thread(&c, &v, MPI_THREAD_SERIALIZED, &given); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#pragma omp parallel num_threads(2)
  for (int step = 0; step < 60; ++step) {
    const int first = varies && rank == 1 && step % 20 == 10;
    burn(0.03);
    while (omp_get_thread_num() != first && taken < step) usleep(100);
#pragma omp single
    { double x = 1; taken = step; MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD); }
  }
  MPI_Finalize();
}""",
    "-fopenmp",
)
done = run([*mpirun(2), "./app", str(int(not CONTROL))], "--mpi-step", "MPI_Allreduce", OMP_WAIT_POLICY="passive")
print(done.stderr)
said = " ".join(done.stderr.split())
wrong = "finished after " in said and "another thread" not in said
verdict(not wrong, "no rank that finishes early, or a warning", "a false early finish" if wrong else "that")
