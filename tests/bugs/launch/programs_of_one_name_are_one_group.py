#!/usr/bin/python3
"""Two different programs whose files have one name are one group, so the heavier is called overloaded.

Promise: ranks are apart if "they run different files" (docs/groups.md).
Trigger: plain use: `mpirun ocean/model : ice/model`, which share a solver. CONTROL=1 gives the files two names.
Cause: the recorder notes only program_invocation_short_name. So one file under two links is also two groups.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, verdict

PROGRAM = r"""
#include <mpi.h>
__attribute__((noinline)) void solve(void) { burn(COST); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 80; ++step) solve(), MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
"""
ocean, ice = "ocean/model", "ice/ice" if CONTROL else "ice/model"
for path, cost in (ocean, 0.04), (ice, 0.02):
    os.mkdir(os.path.dirname(path))
    build(PROGRAM, f"-DCOST={cost}", out=path)
print(run([*mpirun(2), ocean, ":", "-n", "2", ice]).stderr)
groups = [group["name"] for group in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["groups"]]
verdict(len(groups) == 2, "two groups", groups)
