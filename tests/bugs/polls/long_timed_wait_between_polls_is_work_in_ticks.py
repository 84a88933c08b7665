#!/usr/bin/python3
"""In ticks, a loop of polls that rests for seconds in a timed wait is saved as work.

Trigger: plain use. A rank polls, and rests for 12 s in `sem_timedwait`, twice. CONTROL=1 rests for 4 ms at a time.
Only its end shows that a timed wait ran out. So the ticks that are saved before that must be undecided.
"""
from lib.programs import CONTROL, build, judge_kinds, mpirun, run, seconds, show

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
int main(int c, char** v) {
  int found, ms = atoi(v[1]); sem_t news;
  MPI_Init(&c, &v); sem_init(&news, 0, 0);
  for (double end = now() + 23.9; MPI_Iprobe(0, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE), now() < end;) {
    struct timespec until; clock_gettime(CLOCK_REALTIME, &until);
    long ns = until.tv_nsec + ms * 1000000L;
    until.tv_sec += ns / 1000000000, until.tv_nsec = ns % 1000000000;
    sem_timedwait(&news, &until);
  }
  MPI_Finalize();
}"""
)
print(run([*mpirun(1), "./app", "4" if CONTROL else "12000"], LAGGARD_WINDOWS="clock").stderr)
show(sums := seconds(0))
judge_kinds(sums, 0, 24, most_undecided=0 if CONTROL else 19, slack=0.5)
