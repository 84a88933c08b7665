#!/usr/bin/python3
"""With summed steps, a count that is set after the last step is saved once too often.

Promise: C1 and C2, docs/counts.md: a set count counts once in each step, and "counts alone make no such step".
Trigger: --sum-steps 4, which leaves two steps at the finish. CONTROL=1 sums none.
"""
# cores: shared
import json

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

build(r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(0, 1);
  int solve = laggard_region("solve", LAGGARD_WORK), cells = laggard_count("cells");
  laggard_count_set(cells, 1000);
  for (int step = 0; step < 10; ++step) {
    laggard_begin(solve); usleep(5000); laggard_end(solve);
    laggard_step();
    laggard_count_set(cells, 1000);
  }
  laggard_finish();
}
""", *RECORDER, compiler="cc")
run(["./app"], "--sum-steps", "1" if CONTROL else "4")
lists = call([LAGGARD, "slowest", "t.lag", "--counts", "--json"]).stdout.splitlines()
sums = [json.loads(line)["sum"] for line in lists]
verdict(sum(sums) == 10000, "10,000 cells in ten steps", sums)
