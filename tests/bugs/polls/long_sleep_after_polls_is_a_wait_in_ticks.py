#!/usr/bin/python3
"""In ticks, a sleep of seconds straight after a loop's last poll is saved as waiting in MPI.

Trigger: plain use. A rank looks for a message a few times with short naps, finds none, and sleeps for 8 s through the
same function. CONTROL=1 computes for 50 ms before that sleep.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void pause_ms(int ms) { usleep(1000 * ms); __asm__ volatile(""); }
int main(int c, char** v) {
  int found;
  MPI_Init(&c, &v);
  for (volatile int tries = 0; tries < 20; ++tries) {
    MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    if (tries == 19 && atoi(v[1])) burn(0.05);
    pause_ms(tries == 19 ? 8000 : 1);
  }
  burn(0.5);
  MPI_Finalize();
}"""
)
print(run([*mpirun(1), "./app", str(int(CONTROL))], LAGGARD_WINDOWS="clock").stderr)
show(sums := seconds(0))
wait = of_kind(sums, "wait")
verdict(wait < 1, "next to no waiting, as in a run with steps", f"{wait:.1f} s")
