#!/usr/bin/python3
"""An added time is refused because another region had 30 hours earlier in the step, though the limit is for each.

Trigger: 30 hours are added to each of two regions, 0.5 s apart. CONTROL=1 adds them together.
"""
from lib.programs import CONTROL, RECORDER, build, run, seconds, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_init(0, 1);
  const int first = laggard_region("first", LAGGARD_WORK), second = laggard_region("second", LAGGARD_WORK);
  laggard_add(first, 108000000000000);
  for (int turn = 0; turn < atoi(v[1]); ++turn) { laggard_begin(first); usleep(50000); laggard_end(first); }
  laggard_add(second, 108000000000000);
  laggard_step();
  laggard_finish();
}""",
    *RECORDER, compiler="cc",
)
print(run(["./app", "0" if CONTROL else "10"]).stderr)
hours = seconds(0)["second", "work"] / 3600
verdict(hours > 29, "30 hours in the second region", hours)
