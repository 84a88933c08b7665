#!/usr/bin/python3
"""In ticks, a run of a few long steps gets a cost for each cell that is half too high.

Promise: C7, docs/counts.md: `unit_ns` is "the time that one unit adds to a step", and a speed of 1 is the model's.
Trigger: the clock cuts the run. CONTROL=1 keeps its steps.
"""
# cores: own
import json

from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), cells = rank == 2 ? 2000 : 800 + 40 * rank;
  laggard_set("windows", argv[2]);
  laggard_init(rank, 8);
  int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  laggard_count_set(laggard_count("cells"), cells);
  for (int step = 0; step < 12; ++step) {
    laggard_begin(solve); usleep(500 * cells); laggard_end(solve);
    laggard_begin(halo); usleep(500 * (2000 - cells)); laggard_end(halo);
    laggard_step();
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    windows = "steps" if CONTROL else "clock"
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"for r in $(seq 0 7); do ./app $r {windows} & done; wait")
    [costs] = json.loads(laggard("export", "t.lag", "--format", "costs"))["groups"]
    us = costs["unit_ns"]["cells"] / 1e3
    return 425 < us < 575, "500 us for a cell", f"{us:.0f} us, with the speeds {costs['speeds']}"


main(check)
