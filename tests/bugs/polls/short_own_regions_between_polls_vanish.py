#!/usr/bin/python3
"""A program's own work region loses nearly all its time to MPI_Iprobe, if each visit is under a microsecond.

Trigger: a particle code times each particle's move (0.5 us) as a region, and probes for incoming ones after each.
It never waits, and is told that it did almost nothing else.
CONTROL=1 runs with --no-mpi.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <laggard/laggard.h>
int main(int c, char** v) {
  int found; double moved = 0;
  MPI_Init(&c, &v);
  laggard_init(0, 1);
  const int move = laggard_region("move", LAGGARD_WORK), receive = laggard_region("receive", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    for (int particle = 0; particle < 100000; ++particle) {
      laggard_begin(move);
      const double began = now(); double at;
      while ((at = now()) < began + 500e-9) {}
      if (at - began < 1e-6) moved += at - began;
      laggard_end(move);
      laggard_begin(receive);
      MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      laggard_end(receive);
    }
    laggard_step();
  }
  printf("= moved %f\n", moved);
  MPI_Finalize();
}""",
    *RECORDER,
)
done = run([*mpirun(1), "./app"], *(["--no-mpi"] if CONTROL else []), OMPI_MCA_mpi_yield_when_idle="0")
print(done.stderr)
sums, moved = seconds(0), figures(done.stdout)["moved"]
show(sums)
verdict(sums["move", "work"] > 0.9 * moved, f"at least {moved:.2f} s in move", f"{sums['move', 'work']:.2f} s")
