#!/usr/bin/python3
"""In ticks, ranks that never meet all get the same weight, though one has twice the work.

Promise: docs/exports.md: "Each line is one rank's work in the selected steps and regions".
Trigger: the program marks no steps. CONTROL=1 marks them.
"""
# cores: own
from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  laggard_init(rank, 4);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int pass = 0; pass < 50; ++pass) {
    laggard_begin(solve); usleep(rank == 0 ? 40000 : 20000); laggard_end(solve);
    if (atoi(argv[2])) laggard_step();
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"for r in 0 1 2 3; do ./app $r {int(CONTROL)} & done; wait")
    weights = [int(line) for line in laggard("export", "t.lag", "--format", "weights").split()]
    return weights[0] > 1.5 * weights[1], "twice the weight for rank 0", weights


main(check)
