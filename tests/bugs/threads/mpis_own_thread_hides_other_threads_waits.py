#!/usr/bin/python3
"""With MPICH's own progress thread, the wait for a communication thread is saved as work.

Trigger: MPIR_CVAR_ASYNC_PROGRESS=1. The main thread computes, then sleeps while another makes the collective.
CONTROL=1 leaves that setting off.
"""
import os

from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

os.environ["MPI"] = "mpich"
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
    burn(rank == 0 ? 0.1 : 0.02);
    sem_post(&asked), sem_wait(&answered);
    MPI_Pcontrol(1);
  }
  pthread_join(thread, 0);
  if (rank == 1) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app"], MPIR_CVAR_ASYNC_PROGRESS=str(int(not CONTROL)))
print(done.stderr)
show(sums := seconds(1))
true, saved = figures(done.stdout)["waited"], of_kind(sums, "wait")
verdict(saved > true / 2, f"{true:.2f} s of waiting in rank 1", f"{saved:.2f} s")
