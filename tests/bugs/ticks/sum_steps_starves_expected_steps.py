#!/usr/bin/python3
"""With --sum-steps K, the program's true --expected-steps gives the run a Kth of its budget.

Trigger: plain use. A program of 20,000 steps, `--sum-steps 20 --expected-steps 20000`, and a budget that is over
twice what full detail needs. All windows are widened and lose their steps' lists, with 5% of the budget spent.
CONTROL=1 divides it by hand.
"""
import os

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, mpirun, run, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(void) {
  int region[40]; char name[9];
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO); srand(laggard_rank() + 1);
  for (int k = 0; k < 40; ++k) { sprintf(name, "r%d", k); region[k] = laggard_region(name, LAGGARD_WORK); }
  for (int step = 0; step < 20000; ++step) {
    usleep(200);
    for (int k = 0; k < 40; ++k) laggard_add(region[k], rand() % 10000);
    laggard_step();
  }
}""",
    *RECORDER,
)
run(
    [*mpirun(3), "./app"],
    "--sum-steps",
    "20",
    "--expected-steps",
    "1000" if CONTROL else "20000",
    "--budget",
    "600kB",
    LAGGARD_WINDOWS="steps",
)
steps = next(line for line in call([LAGGARD, "info", "t.lag"]).stdout.splitlines() if line.startswith("Steps"))
verdict("widened" not in steps, "full detail", f"{steps[5:].strip()}, in {os.path.getsize('t.lag')} bytes")
