#!/usr/bin/python3
"""Computing that follows a nap between two polls vanishes from its function, or from the program's own exact
region.

Trigger: plain use: a poll, a nap, work, and another poll. It hits each loop's first nap, and every timed wait.
Unmodified, 3.0 s of `compute` are saved as 0 to 0.7 s, and the sleep is there twice: as the wait and as `rest (off
the processor)`. With own regions, 3.0 s of `solve` are saved as its wait in MPI_Iprobe, and the sleep stays as
work.
CONTROL=1 computes before the nap.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

TEXT = r"""
#include <mpi.h>
#ifdef OWN
#include <laggard/laggard.h>
#define IN(name, what) { int region = laggard_region(name, 0); laggard_begin(region); what; laggard_end(region); }
#else
#define IN(name, what) { what; }
#endif
#define POLL MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE)
double computed;
__attribute__((noipa)) void compute(void) { double t = now(); burn(0.02); computed += now() - t; }
__attribute__((noipa)) void rest(void) { usleep(20000); __asm__ volatile(""); }
int main(int c, char** v) {
  int rank, found, first = atoi(v[1]);
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#ifdef OWN
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
#endif
  for (int step = 0; step < 150; ++step) {
    IN("solve", POLL; if (first) compute());
    IN("throttle", rest());
    IN("solve", if (!first) compute(); POLL);
    MPI_Barrier(MPI_COMM_WORLD);
#ifdef OWN
    laggard_step();
#endif
  }
  if (rank == 0) printf("= computed %f\n", computed);
  MPI_Finalize();
}"""
wrong = []
for region, flags in (("compute", []), ("solve", ["-DOWN", *RECORDER])):
    build(TEXT, *flags)
    true = figures(run([*mpirun(2), "./app", str(int(CONTROL))], out=f"{region}.lag").stdout)["computed"]
    sums = seconds(0, f"{region}.lag")
    show(sums)
    if sums[region, "work"] < 0.5 * true:
        wrong.append(f"{sums[region, 'work']:.1f} s for {true:.1f} s of {region}")
verdict(not wrong, "the computing in its own region", "; ".join(wrong) or "that")
