#!/usr/bin/python3
"""A program with regions of its own has its sleep for another thread's MPI call saved as work.

Trigger: in `exchange` and in the wait region `rest`, the main thread sleeps while another makes a collective. It
makes no MPI call itself. CONTROL=1 makes them on the main thread.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <semaphore.h>
static sem_t asked, answered;
static int alone;
static double in_call;
static void call(void) { const double began = now(); MPI_Barrier(MPI_COMM_WORLD); in_call = now() - began; }
static void* communicate(void* unused) {
  for (int half = 0; half < 200; ++half) { sem_wait(&asked); call(); sem_post(&answered); }
  return 0;
}
static double meet(int region) {
  const double began = now();
  laggard_begin(region);
  if (alone) call(); else sem_post(&asked), sem_wait(&answered);
  laggard_end(region);
  return now() - began;
}
int main(int c, char** v) {
  int rank, level; pthread_t thread; double waited = 0, worked = 0;
  alone = atoi(v[1]);
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  if (!alone) pthread_create(&thread, 0, communicate, 0);
  for (int half = 0; half < 200; ++half) {
    worked -= now(); laggard_begin(solve); burn(rank ? 0.04 : 0.01); laggard_end(solve); worked += now();
    if (half % 2) waited += meet(laggard_region("rest", LAGGARD_WAIT));
    else meet(laggard_region("exchange", LAGGARD_WORK)), waited += in_call;
    if (half % 2) laggard_step();
  }
  if (rank == 0) printf("= waited %f\n= worked %f\n", waited, worked);
  if (!alone) pthread_join(thread, 0);
  MPI_Finalize();
}""",
    *RECORDER,
)
own = figures(run([*mpirun(2), "./app", str(int(CONTROL))]).stdout)
sums = seconds(0)
show(sums)
wait, solve = of_kind(sums, "wait"), sums["solve", "work"]
verdict(
    abs(wait / own["waited"] - 1) < 0.3 and abs(solve / own["worked"] - 1) < 0.1,
    f"{own['waited']:.2f} s of waits and {own['worked']:.2f} s in solve",
    f"{wait:.2f} and {solve:.2f} s",
)
