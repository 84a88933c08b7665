#!/usr/bin/python3
"""If a program sums its own steps, its true --expected-steps gives the run only a part of its budget.

Trigger: plain use. The program sets `sum_steps` to 20, and has 20,000 steps and over twice the budget that full detail
needs. CONTROL=1 gives --sum-steps 20 too.
"""
from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, mpirun, run, verdict

build(r"""
#include <laggard/laggard.h>
int main(void) {
  int region[40]; char name[9];
  laggard_set("sum_steps", "20");
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO); srand(laggard_rank() + 1);
  for (int k = 0; k < 40; ++k) { sprintf(name, "r%d", k); region[k] = laggard_region(name, LAGGARD_WORK); }
  for (int step = 0; step < 20000; ++step) {
    usleep(200);
    for (int k = 0; k < 40; ++k) laggard_add(region[k], rand() % 10000);
    laggard_step();
  }
}""", *RECORDER)
run([*mpirun(3), "./app"], *["--sum-steps", "20"] * CONTROL, "--expected-steps", "20000", "--budget", "600kB",
    LAGGARD_WINDOWS="steps")
info = call([LAGGARD, "info", "t.lag"]).stdout
steps = next(line for line in info.splitlines() if line.startswith("Steps"))
verdict("widened" not in steps and "1000 saved" in steps, "1,000 steps at full detail", steps[5:].strip())
