#!/usr/bin/python3
"""If a function gets a second caller halfway, `kernel in advect` holds only the later half, far past its stated
error.

The tree of regions then gives `advect` 32% of the run, where it took 63%.
Trigger: plain use on one host. advect() calls kernel() throughout, and ice() does so in the second half.
CONTROL=1 calls ice() from the start.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
double advected;
__attribute__((noipa)) void kernel(double seconds) { burn(seconds); }
__attribute__((noipa)) void advect(void) { double t = now(); kernel(0.015); advected += now() - t; }
__attribute__((noipa)) void ice(void) { kernel(0.008); __asm__ volatile(""); }
int main(int c, char** v) {
  int rank, first = atoi(v[1]) ? 0 : 700;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 1200; ++step) {
    advect();
    if (step >= first) ice();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("= advected %f\n", advected);
  MPI_Finalize();
}"""
)
true = figures(run([*mpirun(2), "./app", str(int(CONTROL))]).stdout)["advected"]
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {region["name"]: region.get("sampling_error_ns", 0) / 1e9 for region in regions}
sums = seconds(0)
show(sums)
saved, error = sums["kernel in advect", "work"], errors.get("kernel in advect")
right = error is None or abs(saved - true) <= error + 2
verdict(right, f"{true:.1f} s, or no such region", f"{saved:.1f} +- {error} s")
