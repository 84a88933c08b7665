#!/usr/bin/python3
"""When a rank's sleep moves to another function, an earlier one goes on getting it, far beyond its stated error.

Trigger: one rank blocks in eight functions one after another, each for 20 steps of 130 ms. CONTROL=1 blocks in all of
them in each step.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

NAMES = [f"k{number}" for number in range(8)]
build(
    "#include <mpi.h>\n#include <unistd.h>\n"
    + "".join(f"__attribute__((noipa)) void {name}(int us) {{ usleep(us); burn(1e-5); }}\n" for name in NAMES)
    + f"void (*all[])(int) = {{{', '.join(NAMES)}}};\n"
    + r"""
int main(int c, char** v) {
  double took[8] = {0};
  MPI_Init(&c, &v);
  for (int step = 0; step < 160; ++step) {
    for (int i = 0; i < 8; ++i)
      if (MIXES || i == step / 20) took[i] -= now(), all[i](MIXES ? 130000 / 8 : 130000), took[i] += now();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  for (int i = 0; i < 8; ++i) printf("= k%d %f\n", i, took[i]);
  MPI_Finalize();
}""",
    f"-DMIXES={int(CONTROL)}",
)
took = figures(run([*mpirun(1), "./app"]).stdout)
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {of["name"]: of.get("sampling_error_ns", 0) / 1e9 for of in regions}
sums, wrong = seconds(0), []
show(sums)
for name in NAMES:
    # A function with no region lies in its caller's, whose error must cover it.
    parts = [part for part in errors if part.split()[0] == name]
    came, error = sum(sums[part, "work"] for part in parts), sum(errors[part] for part in parts or ["main"])
    if abs(came - took[name]) > error + 0.05:
        wrong.append(f"{name} {came:.2f} +- {error:.2f} s for {took[name]:.2f}")
verdict(not wrong, "each function's time, to within its error", "; ".join(wrong) or "that")
