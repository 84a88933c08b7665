#!/usr/bin/python3
"""After a progress thread is cancelled in its nap, the main thread's blocking is "MPI on other threads" for good.

Trigger: a thread loops over MPI_Iprobe and usleep, and is ended with pthread_cancel, which takes effect in usleep.
Later rank 1 blocks for 50 ms a step in its output. With no other thread left, that is saved as a wait.
CONTROL=1 ends the thread by a flag.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
static volatile int stop;
static void* progress(void* unused) {
  for (int found; !stop; usleep(1000)) {
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, 0);
    MPI_Iprobe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, 0);
  }
  return 0;
}
__attribute__((noinline)) void write_output(int ms) { usleep(1000 * ms); __asm__ volatile(""); }
int main(int c, char** v) {
  int rank, level; double worked = 0; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&thread, 0, progress, 0);
  burn(0.3);
  if (atoi(v[1])) stop = 1; else pthread_cancel(thread);
  pthread_join(thread, 0);
  for (int step = 0; step < 80; ++step) {
    worked -= now();
    burn(0.01);
    if (rank == 1) write_output(50);
    worked += now();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= worked %f\n", worked);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, worked = seconds(1), figures(done.stdout)["worked"]
show(sums)
work = of_kind(sums, "work")
verdict(work > 0.7 * worked, f"rank 1 to have {worked:.2f} s of work", f"{work:.2f} s")
