#!/usr/bin/python3
"""A rank's sleep after a loop of polls and naps is saved as waiting in MPI, and the report clears the rank.

Trigger: plain use. Each step looks for a message three times with a short nap, and finds none. Rank 1 then
computes, sleeps 0.1 s through the same function, and calls MPI_Barrier. In Python every time.sleep is "the same
function".
CONTROL=1 makes the long sleep from another function.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void pause_ms(int ms) { usleep(1000 * ms); __asm__ volatile(""); }
__attribute__((noipa)) void other_pause_ms(int ms) { usleep(1000 * ms + 1); __asm__ volatile(""); }
int main(int c, char** v) {
  int rank, found = 0; double slept = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; ++step) {
    for (int tries = 0; tries < 3 && !found; ++tries) {
      MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      if (!found) pause_ms(1);
    }
    burn(0.005);
    double begun = now();
    if (rank == 1) (atoi(v[1]) ? other_pause_ms : pause_ms)(100);
    slept += now() - begun;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) printf("= slept %f\n", slept);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, slept = seconds(1), figures(done.stdout)["slept"]
show(sums)
work = of_kind(sums, "work")
verdict(work > 0.9 * slept, f"rank 1's {slept:.1f} s of sleep before the barrier as work", f"{work:.1f} s of work")
