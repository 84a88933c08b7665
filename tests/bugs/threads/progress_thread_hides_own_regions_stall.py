#!/usr/bin/python3
"""Beside a progress thread, a stall in the program's own I/O region is saved as an MPI wait, and is not found.

Trigger: plain use. The program times `solve` and `io` itself, and makes its collectives on the main thread. A
second thread calls MPI_Iprobe and naps, to keep MPI moving. In step 60 rank 1's read blocks for 0.5 s.
CONTROL=1 starts no progress thread.
"""
from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, figures, mpirun, rows, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <sys/timerfd.h>
static volatile int over;
static void* progress(void* unused) {
  for (int found; !over; usleep(1000)) MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  return 0;
}
static void slow_read(int file, long ms) {
  long count;
  timerfd_settime(file, 0, &(struct itimerspec){.it_value.tv_nsec = ms * 1000000}, 0);
  if (read(file, &count, sizeof count) < 0) abort();
}
int main(int c, char** v) {
  int rank, level, alone = atoi(v[1]), file = timerfd_create(CLOCK_MONOTONIC, 0); pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK), io = laggard_region("io", LAGGARD_WORK);
  if (!alone) pthread_create(&thread, 0, progress, 0);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve); burn(0.02); laggard_end(solve);
    const double began = now();
    laggard_begin(io); slow_read(file, rank == 1 && step == 60 ? 500 : 10); laggard_end(io);
    if (rank == 1 && step == 60) printf("= io %f\n", now() - began);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  over = 1;
  if (!alone) pthread_join(thread, 0);
  MPI_Finalize();
}""",
    *RECORDER,
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr, call([LAGGARD, "stragglers", "t.lag"]).stdout)
show(seconds(1))
true = figures(done.stdout)["io"]
place = ("60", "1", "io")
saved = sum(int(row["ns"]) / 1e9 for row in rows() if (row["first_step"], row["rank"], row["region"]) == place)
verdict(abs(saved - true) < 0.1, f"{true:.2f} s in rank 1's io at step 60", f"{saved:.2f} s")
