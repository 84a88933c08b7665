#!/usr/bin/python3
"""In a run of many phases, functions go on getting time for a minute after their last call, past their error.

Trigger: plain use. One rank runs 160 functions one after another, each for 10 steps of 130 ms. It takes 210 s.
CONTROL=1 runs 8 such functions.
"""
import json

from lib_clients import CONTROL, LAGGARD, build, call, mpirun, run, seconds, verdict

count = 8 if CONTROL else 160
build(
    "#include <mpi.h>\n"
    + "".join(f"__attribute__((noipa)) void k{i}(void) {{ burn(0.13); }}\n" for i in range(count))
    + "void (*all[])(void) = {"
    + ", ".join(f"k{i}" for i in range(count))
    + "};\n"
    + r"""
int main(int c, char** v) {
  MPI_Init(&c, &v);
  for (int step = 0; step < 10 * sizeof all / sizeof *all; ++step) {
    all[step / 10]();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}"""
)
run([*mpirun(1), "./app"], timeout=400)
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {of["name"]: of.get("sampling_error_ns", 0) / 1e9 for of in regions if of["name"][1:].isdigit()}
sums = seconds(0)
wrong = {
    name: (round(sums[name, "work"], 2), error)
    for name, error in errors.items()
    if abs(sums[name, "work"] - 1.3) > error + 0.05
}
verdict(len(wrong) < 2, "each function's 1.3 s, to within its error", wrong)
