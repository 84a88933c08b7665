#!/usr/bin/python3
"""Beside OpenMP workers that only spin, the wait for a communication thread is saved as work.

Trigger: a parallel loop, then the main thread sleeps while another makes the collective. The idle workers spin, as
with OMP_WAIT_POLICY=active, or for 200 ms by default with LLVM's and Intel's run-times. Rank 0 has five times the
work.
CONTROL=1 has OMP_WAIT_POLICY=passive.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
enum { STEPS = 50 };
static sem_t asked, answered;
static double waited;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) {
    sem_wait(&asked);
    const double began = now();
    MPI_Barrier(MPI_COMM_WORLD);
    waited += now() - began;
    sem_post(&answered);
  }
  return 0;
}
int main(int c, char** v) {
  int rank, level; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&thread, 0, communicate, 0);
  for (int step = 0; step < STEPS; ++step) {
#pragma omp parallel num_threads(2)
    burn(rank == 0 ? 0.1 : 0.02);
    sem_post(&asked), sem_wait(&answered);
    MPI_Pcontrol(1);
  }
  pthread_join(thread, 0);
  if (rank == 1) printf("= waited %f\n", waited);
  MPI_Finalize();
}""",
    "-fopenmp",
)
done = run([*mpirun(2), "./app"], OMP_WAIT_POLICY="passive" if CONTROL else "active")
print(done.stderr)
show(sums := seconds(1))
true, saved = figures(done.stdout)["waited"], of_kind(sums, "wait")
verdict(saved > true / 2, f"{true:.2f} s of waiting in rank 1", f"{saved:.2f} s")
