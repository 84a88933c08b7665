#!/usr/bin/python3
"""In ticks, a sleep of seconds straight after a loop's last poll is saved as waiting in MPI.

Trigger: plain use. A rank looks for a message a few times with short naps, finds none, and sleeps for 8 s through the
same function. CONTROL=1 computes for 50 ms before that sleep.
Until a sleep ends, nothing shows whether a poll will follow. So the ticks that are saved before that must be undecided.
"""
from lib.programs import CONTROL, build, figures, judge_kinds, mpirun, run, seconds, show

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void pause_ms(int ms) { usleep(1000 * ms); __asm__ volatile(""); }
int main(int c, char** v) {
  int found;
  MPI_Init(&c, &v);
  double began = now(), polled = 0;
  for (volatile int tries = 0; tries < 20; ++tries) {
    MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    polled = now();
    if (tries == 19 && atoi(v[1])) burn(0.05);
    pause_ms(tries == 19 ? 8000 : 1);
  }
  burn(0.5);
  printf("= waited %f\n= worked %f\n", polled - began, now() - polled);
  MPI_Finalize();
}"""
)
true = figures(run([*mpirun(1), "./app", str(int(CONTROL))], LAGGARD_WINDOWS="clock").stdout)
show(sums := seconds(0))
judge_kinds(sums, true["worked"], true["waited"], most_undecided=6, slack=0.2)
