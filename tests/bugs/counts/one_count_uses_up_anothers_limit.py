#!/usr/bin/python3
"""A count of 8e13 a step is refused, and saved as zero, because another count had 8e13 earlier in the step.

Both are within the limit of 2^47 - 1 (1.4e14). Whether a call is refused depends on where ticks end, so with short
pauses one rank has the number and the next has zero.

Promise: C3 (each count takes 0 to 2^47 - 1 a step) and C2 (exact sums).
Trigger: two counts that pass the limit only together, with a tick's end between their calls. The control adds both
at once.
Cause: one bound stood for what any account had been given in the step's earlier pieces.
"""
from lib.programs import CONTROL, RECORDER, build, run, verdict
from lib.exact_sums import counted, require_no_gap

build(r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(0, 1);
  const int flops = laggard_count("flops"), loads = laggard_count("bytes loaded");
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 10; ++step) {
    laggard_count_add(flops, 80000000000000);
    if (CONTROL) laggard_count_add(loads, 80000000000000);
    laggard_begin(solve);
    usleep(200000);
    laggard_end(solve);
    if (!CONTROL) laggard_count_add(loads, 80000000000000);
    laggard_step();
  }
}
""", f"-DCONTROL={int(CONTROL)}", *RECORDER, compiler="cc")
run(["./app"])
require_no_gap()
came = counted("bytes loaded")[0]
verdict(came == 8 * 10**14, f"{8 * 10**14} bytes loaded", came)
