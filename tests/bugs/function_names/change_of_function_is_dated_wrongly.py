#!/usr/bin/python3
"""An MPI program changes its scheme every 100 steps. `report` blames functions for steps in which they never ran.

Rank 1 has three times rank 0's work in every step. Yet some runs also get "Moving load", or "Overloaded: rank 0".
Promise: A3, claims are measured first, and the brief: who falls behind, in which region, and when.
Trigger: the function between two MPI calls changes. In the control each function makes its own call.
Cause: each rank's division of a stretch (src/paths/work_profile.cc) follows its samples seconds late, and not at the
same time. may_be_misplaced in src/analysis/causes/claims.cc weighs only an excess against the error, never its dates.
"""
import json
import re

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(r"""
#include <mpi.h>
int shares_call;
#define SCHEME(n) __attribute__((noipa)) void scheme##n(double seconds) { \
  burn(seconds); if (!shares_call) MPI_Barrier(MPI_COMM_WORLD); asm(""); }
SCHEME(0) SCHEME(1) SCHEME(2) SCHEME(3) SCHEME(4)
void (*schemes[])(double) = {scheme0, scheme1, scheme2, scheme3, scheme4};
int main(int argc, char** argv) {
  int rank;
  shares_call = argc > 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 500; ++step) {
    schemes[step / 100](rank == 1 ? 0.03 : 0.01);
    if (shares_call) MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}""")
done = run([*mpirun(2), "./app", *([] if CONTROL else ["shares"])], "--mpi-step", "MPI_Barrier")
print(done.stdout, done.stderr)
findings = json.loads(call([LAGGARD, "report", "t.lag", "--json"]).stdout)["findings"]
wrong = [
    finding["text"] for finding in findings if (scheme := re.fullmatch(r"scheme(\d)", finding["region"] or ""))
    and sum((finding["first_step"] + step) // 100 != int(scheme[1]) for step in range(finding["steps"])) > 15
]
verdict(not wrong, "no finding with over 15 steps in which its function did not run", wrong)
