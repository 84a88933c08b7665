#!/usr/bin/python3
"""A laggard_init that returns LAGGARD_INVALID turns the recorder off for good.

Trigger: a first laggard_init is refused, and the program calls it again with right arguments (CONTROL=1: only
that).
"""
import os

from lib.programs import CONTROL, RECORDER, build, figures, give_up, run, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  if (atoi(v[1])) printf("= first %d\n", laggard_init(1, 1));
  printf("= second %d\n", laggard_init(0, 1));
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { laggard_begin(solve); usleep(5000); laggard_end(solve); laggard_step(); }
}""",
    *RECORDER,
    compiler="cc",
)
own = figures(run(["./app", "0" if CONTROL else "1"], must_succeed=False).stdout)
if own.get("first", -2) != -2 or "second" not in own:
    give_up(own)
verdict(
    own["second"] == 0 and os.path.exists("t.lag"),
    "LAGGARD_OK (0) and a trace",
    f"{own['second']:.0f} and {os.listdir('.')}",
)
