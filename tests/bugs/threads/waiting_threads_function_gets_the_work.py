#!/usr/bin/python3
"""The main thread's output is saved under the function of a communication thread that only waits in MPI.

Trigger: plain use. In each step the main thread computes, sleeps while `communicate` makes the collective on
another thread, and then blocks for 20 ms in `write_output`. `communicate` does no work at all.
CONTROL=1 makes the collective on the main thread.
"""
from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
enum { STEPS = 150 };
static sem_t asked, answered;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) { sem_wait(&asked); MPI_Barrier(MPI_COMM_WORLD); sem_post(&answered); }
  return 0;
}
__attribute__((noinline)) void solve(double seconds) { burn(seconds); }
__attribute__((noinline)) double write_output(void) { const double began = now(); usleep(20000); return now() - began; }
int main(int c, char** v) {
  int rank, level, alone = atoi(v[1]); pthread_t thread; double output = 0;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!alone) pthread_create(&thread, 0, communicate, 0);
  for (int step = 0; step < STEPS; ++step) {
    solve(rank == 0 ? 0.04 : 0.01);
    if (alone) MPI_Barrier(MPI_COMM_WORLD); else sem_post(&asked), sem_wait(&answered);
    output += write_output();
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= output %f\n", output);
  if (!alone) pthread_join(thread, 0);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
sums = seconds(1)
print(done.stderr, call([LAGGARD, "info", "t.lag"]).stdout)
show(sums)
work = sums["communicate", "work"]
verdict(
    work < 1,
    f"no work in communicate, and {figures(done.stdout)['output']:.1f} s of output",
    f"{work:.1f} s of work in communicate",
)
