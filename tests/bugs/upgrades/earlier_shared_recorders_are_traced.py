#!/usr/bin/python3
"""A program that loads an earlier release's shared recorder must be traced without being linked again.

Trigger: a program is linked with the shared recorder of the previous release (beside LAGGARD_PREVIOUS), and run with
and without the preloaded libraries. CONTROL=1 takes this release's.
"""
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, rows, run, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { usleep(5000); laggard_add(solve, 1000 + step); laggard_step(); }
  puts("came to its end");
}"""
wrong = []
folder = BUILD if CONTROL else os.path.dirname(os.environ["LAGGARD_PREVIOUS"])
build(PROGRAM, RECORDER[0], f"{folder}/liblaggard.so", f"-Wl,-rpath,{folder}", compiler="cc")
for flags in [], ["--no-mpi"]:
    trace = f"t{''.join(flags)}.lag"
    done = run(["./app"], *flags, out=trace, must_succeed=False)
    if done.returncode != 0 or "came to its end" not in done.stdout:
        wrong.append((trace, done.returncode, done.stderr))
    if [row["ns"] for row in rows(trace)] != [str(1000 + step) for step in range(20)]:
        wrong.append(trace)
verdict(not wrong, "every step's value", wrong or "just that")
