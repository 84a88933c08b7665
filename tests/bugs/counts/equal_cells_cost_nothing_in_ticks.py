#!/usr/bin/python3
"""In ticks, cells that are equal on all ranks surely cost nothing.

Promise: C7, docs/counts.md: `unsure_ns` is the time that may be a count's, "because all ranks have about the same
number", and "is in `unit_ns` if no other count could own it".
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
  int rank = atoi(argv[1]), us = rank == 2 ? 150000 : 100000;
  laggard_set("windows", argv[2]);
  laggard_init(rank, 8);
  int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  laggard_count_set(laggard_count("cells"), 1000);
  for (int step = 0; step < 40; ++step) {
    laggard_begin(solve); usleep(us); laggard_end(solve);
    laggard_begin(halo); usleep(150000 - us); laggard_end(halo);
    laggard_step();
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    windows = "steps" if CONTROL else "clock"
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"for r in $(seq 0 7); do ./app $r {windows} & done; wait")
    [costs] = json.loads(laggard("export", "t.lag", "--format", "costs"))["groups"]
    unit_ns, unsure_ns = costs["unit_ns"]["cells"], costs["unsure_ns"]["cells"]
    return unit_ns != 0 or unsure_ns > 0, "100 us for a cell, or a doubt", f"{unit_ns} ns, with {unsure_ns} ns unsure"


main(check)
