#!/usr/bin/python3
"""After one empty poll on another thread, all blocking of the main thread is "MPI on other threads" for good.

Trigger: a thread calls MPI_Iprobe once at the start, finds nothing and ends (CONTROL=1: the main thread makes that
call). From then on there is one thread. Rank 1 blocks in its input for 30 ms a step and holds rank 0 up.
"""
from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
static void* look(void* unused) {
  int found;
  MPI_Iprobe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  return 0;
}
static double worked;
__attribute__((noinline)) void read_input(int rank) {
  worked -= now();
  usleep(rank ? 30000 : 1000);
  worked += now();
}
__attribute__((noinline)) void solve(void) {
  worked -= now();
  burn(0.01);
  worked += now();
}
int main(int c, char** v) {
  int rank, given;
  pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_SERIALIZED, &given);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (atoi(v[1])) {
    pthread_create(&thread, 0, look, 0);
    pthread_join(thread, 0);
  } else
    look(0);
  for (int step = 0; step < 150; ++step) {
    read_input(rank);
    MPI_Barrier(MPI_COMM_WORLD);
    solve();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) printf("= worked %f\n", worked);
  MPI_Finalize();
}"""
)
own = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)
sums = seconds(1)
show(sums)
print(call([LAGGARD, "report", "t.lag"]).stdout[:900])
work = of_kind(sums, "work")
verdict(
    work > 0.9 * own["worked"],
    f"rank 1 to have {own['worked']:.2f} s of work",
    f"{work:.2f} s of work and {sums['MPI on other threads', 'wait']:.2f} s of MPI on other threads",
)
