#!/usr/bin/python3
"""A rank that finishes while its ring is full loses its tail, and `lost_tails` does not name it.

Rank 0 keeps its steps and stalls, so rank 1's small ring fills. Rank 1 ends its last step, spends 0.5 s in `output` and
finishes. Its dropped steps are a marked gap, but the 0.5 s are nowhere.

Promises: D4 (the time after a rank's last step is summed exactly), B7.
Trigger: a full ring at a rank's last step. CONTROL=1 gives the rank so few steps that they fit.
Cause: a full ring passed over the last step's end, so the tail lay in a piece of an earlier step, which became a gap.
"""
import os
import subprocess

from lib.case import CONTROL, LAGGARD, RECORDER, give_up, new_folder, verdict
from lib.orders import lines

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  if (rank == 0) laggard_set("windows", "steps");
  laggard_init(rank, 2);
  int solve = laggard_region("solve", LAGGARD_WORK);
  laggard_outside(laggard_region("output", LAGGARD_WORK));
  for (int step = 0; step < atoi(argv[2]); ++step) {
    laggard_begin(solve);
    usleep(rank == 1 ? 12000 : step == 5 ? 7000000 : 2000);
    laggard_end(solve);
    laggard_step();
  }
  if (rank == 1) usleep(500000);
  laggard_finish();
}
"""
os.chdir(new_folder())
if subprocess.run(["cc", "-x", "c", "-", "-o", "rank", *RECORDER], input=PROGRAM, text=True).returncode:
    give_up("the program did not compile")
subprocess.run([LAGGARD, "run", "--no-mpi", "--out", "t.lag", "--", "sh", "-c",
                f"./rank 0 500 & ./rank 1 {30 if CONTROL else 300}; wait"],
               env={**os.environ, "LAGGARD_RING_BYTES": "8192"}, capture_output=True, timeout=100)
info = lines("info", "t.lag")[0]
ms = sum(tail["sum_ns"] for tail in info["tails"]) // 10**6
verdict(ms >= 500 or info["lost_tails"], "a tail of 500 ms, or rank 1 in `lost_tails`",
        f"{ms} ms, and {info['lost_tails']}")
