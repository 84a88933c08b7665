#!/usr/bin/python3
"""Beside a progress thread, all work of a thread pool is saved as waiting, and a twofold overload gets an all-
clear.

Trigger: plain use. The main thread hands each step to two workers and sleeps until they are done. A third thread
calls MPI_Iprobe and naps, to keep MPI moving. Rank 1's workers have twice the work.
CONTROL=1 starts no progress thread.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
int rank; sem_t go[2], done; volatile int stop;
__attribute__((noipa)) void advect(void) { burn(0.02); }
__attribute__((noipa)) void ice(void) { burn(0.02); }
void* worker(void* own) { for (;;) { sem_wait(own); advect(); if (rank == 1) ice(); sem_post(&done); } }
void* progress(void* unused) {
  for (int found; !stop; usleep(200)) MPI_Iprobe(MPI_ANY_SOURCE, 3, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  return 0;
}
int main(int c, char** v) {
  int level; pthread_t thread, mover; double worked = 0;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  stop = atoi(v[1]);
  for (int i = 0; i < 2; ++i) pthread_create(&thread, 0, worker, go + i);
  pthread_create(&mover, 0, progress, 0);
  for (int step = 0; step < 150; ++step) {
    double begun = now();
    for (int i = 0; i < 2; ++i) sem_post(go + i);
    for (int i = 0; i < 2; ++i) sem_wait(&done);
    worked += now() - begun;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  stop = 1; pthread_join(mover, 0);
  if (rank == 1) printf("= worked %f\n", worked);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, worked = seconds(1), figures(done.stdout)["worked"]
show(sums)
work = of_kind(sums, "work")
verdict(work > 0.5 * worked, f"rank 1's {worked:.1f} s of computing as work", f"{work:.1f} s of work")
