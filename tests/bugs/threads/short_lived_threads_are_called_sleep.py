#!/usr/bin/python3
"""Work on threads that each step starts is saved as `solve (off the processor)`, and its functions get nothing.

Trigger: plain use: each step starts two threads and joins them, as with std::thread or std::async. They run
advect(), and on rank 1 also ice(). The report blames sleep in `solve`, and nothing says that names are missing.
CONTROL=1 keeps the same two threads for all steps.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
int rank, keeps; sem_t go[2], done;
__attribute__((noipa)) void advect(void) { burn(0.02); }
__attribute__((noipa)) void ice(void) { burn(0.02); }
void* job(void* unused) { advect(); if (rank == 1) ice(); return 0; }
void* worker(void* own) { for (;;) { sem_wait(own); job(0); sem_post(&done); } }
__attribute__((noipa)) void solve(void) {
  pthread_t threads[2];
  for (int i = 0; i < 2; ++i) keeps ? sem_post(go + i) : pthread_create(threads + i, 0, job, 0);
  for (int i = 0; i < 2; ++i) keeps ? sem_wait(&done) : pthread_join(threads[i], 0);
}
int main(int c, char** v) {
  int level; pthread_t thread;
  keeps = atoi(v[1]);
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < 2 * keeps; ++i) pthread_create(&thread, 0, worker, go + i);
  for (int step = 0; step < 200; ++step) { solve(); MPI_Barrier(MPI_COMM_WORLD); }
  MPI_Finalize();
}"""
)
print(run([*mpirun(2), "./app", str(int(CONTROL))]).stderr)
sums = seconds(1)
show(sums)
ice = sum(value for (name, _), value in sums.items() if name.startswith("ice"))
verdict(ice > 1, "about 4 s in ice", f"{ice:.1f} s, and {sums['solve (off the processor)', 'work']:.1f} s of sleep")
