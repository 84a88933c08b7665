#!/usr/bin/python3
"""What is left of a function beside one caller's region is stated with a fraction of its true error.

Trigger: plain use. advect() alone calls kernel() for 4 s; then advect() and ice() do, in a random order.
CONTROL=1 leaves out the first 4 s, so both callers get regions.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, verdict

build(
    r"""
#include <mpi.h>
double advected;
__attribute__((noipa)) void kernel(double seconds) { burn(seconds); }
__attribute__((noipa)) void advect(void) { double t = now(); kernel(0.004); advected += now() - t; }
__attribute__((noipa)) void ice(void) { kernel(0.004); __asm__ volatile(""); }
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  srand(rank + 1);
  for (int step = atoi(v[1]) ? 100 : 0; step < 700; ++step) {
    for (int i = 0; i < 10; ++i) step < 100 || rand() % 2 ? advect() : ice();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= advected %f\n", advected);
  MPI_Finalize();
}"""
)
true = figures(run([*mpirun(2), "./app", str(int(CONTROL))]).stdout)["advected"]
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {region["name"]: region.get("sampling_error_ns", 0) / 1e9 for region in regions}
names = [name for name in ("kernel", "kernel in advect") if name in errors]
saved, error = sum(seconds(0)[name, "work"] for name in names), sum(errors[name] for name in names)
other = errors.get("kernel in ice", 0)
verdict(
    error > 0.7 * other,
    f"about the error of `kernel in ice`, {other} s, as the two share one sum; the truth is {true:.2f} s",
    f"{saved:.2f} +- {error} s",
)
