#!/usr/bin/python3
"""The manual disagreed on whether programs with an earlier release's recorder are traced.

Trigger: a program is linked with the static or the shared recorder of release 1.3 (beside LAGGARD_1_3),
and run with and without the preloaded libraries. CONTROL=1 takes this release's.
"""
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, rows, run, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { usleep(5000); laggard_add(solve, 1000 + step); laggard_step(); }
}"""
wrong = []
folder = BUILD if CONTROL else os.path.dirname(os.environ["LAGGARD_1_3"])
for library, flags in ("liblaggard.a", []), ("liblaggard.so", []), ("liblaggard.so", ["--no-mpi"]):
    build(PROGRAM, RECORDER[0], f"{folder}/{library}", f"-Wl,-rpath,{folder}", compiler="cc")
    trace = f"{library}{len(flags)}.lag"
    run(["./app"], *flags, out=trace)
    if [row["ns"] for row in rows(trace)] != [str(1000 + step) for step in range(20)]:
        wrong.append(trace)
verdict(not wrong, "every step's value", wrong or "just that")
