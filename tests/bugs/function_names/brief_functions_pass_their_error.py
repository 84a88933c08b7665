#!/usr/bin/python3
"""A function that runs for only a second or so gets part of its neighbours' time, beyond its stated error.

Promise: a sampled region has the most by which a rank's total in it may be off (docs/mpi-and-kokkos.md).
Trigger: one rank runs 16 functions one after another, each for 10 steps of 130 ms, and shares its core. It showed
in some runs. CONTROL=1 runs them all in each step.
"""
import json
import os
import subprocess

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, verdict

NAMES = [f"k{number}" for number in range(16)]
build(
    "#include <mpi.h>\n"
    + "".join(f"__attribute__((noipa)) void {name}(double seconds) {{ burn(seconds); }}\n" for name in NAMES)
    + f"void (*all[])(double) = {{{', '.join(NAMES)}}};\n"
    + r"""
int main(int c, char** v) {
  double took[16] = {0};
  MPI_Init(&c, &v);
  for (int step = 0; step < 160; ++step) {
    for (int i = 0; i < 16; ++i)
      if (MIXES || i == step / 10) took[i] -= now(), all[i](MIXES ? 0.13 / 16 : 0.13), took[i] += now();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  for (int i = 0; i < 16; ++i) printf("= k%d %f\n", i, took[i]);
  MPI_Finalize();
}""",
    f"-DMIXES={int(CONTROL)}",
)
on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
with subprocess.Popen([*on_one_core, "timeout", "60", "sh", "-c", "while :; do :; done"]) as neighbour:
    try:
        took = figures(run([*mpirun(1), *on_one_core, "./app"]).stdout)
    finally:
        neighbour.terminate()
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {of["name"]: of.get("sampling_error_ns", 0) / 1e9 for of in regions if of["name"] in took}
sums = seconds(0)
wrong = [f"{name} {sums[name, 'work']:.2f} +- {error:.2f} s for {took[name]:.2f}" for name, error in errors.items()
         if abs(sums[name, "work"] - took[name]) > error + 0.05]
verdict(not wrong, "each function's time, to within its error", "; ".join(wrong) or "that")
