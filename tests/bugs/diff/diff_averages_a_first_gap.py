#!/usr/bin/python3
"""`diff` calls a trace far faster than itself, if its first block is a gap whose length the clock knows.

Trigger: a run's first step holds 3 s of set-up, and B is a copy whose first block is damaged. `windows` gives that
gap's true length and `info` the true elapsed time, but `diff` prices its steps at the average.
CONTROL=1 puts the long step and the damage into the second block.
"""
# cores: own
import json
import subprocess
from pathlib import Path

from lib.case import records
from lib.views import CONTROL, LAGGARD, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  laggard_set("windows", "steps");
  laggard_init(atoi(argv[1]), 2);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 300; ++step) {
    laggard_begin(solve);
    usleep(step == atoi(argv[2]) ? 3000000 : 5000);
    laggard_end(solve);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    script = f"for r in 0 1; do ./app $r {100 if CONTROL else 0} & done; wait"
    laggard("run", "--no-mpi", "--out", "a.lag", "--", "sh", "-c", script)
    at, manifest, _ = records("a.lag")[2 if CONTROL else 1]
    data = bytearray(Path("a.lag").read_bytes())
    data[at + 56 + manifest // 2] ^= 0x10
    Path("b.lag").write_bytes(data)
    found = json.loads(subprocess.run([LAGGARD, "diff", "a.lag", "b.lag", "--json"], capture_output=True).stdout)
    assert found["b"]["gap_steps"] > 0
    totals = [round(found[side]["total_ns"] / 1e9, 2) for side in "ab"]
    return found["verdict"] in ("same", "unknown"), "the same", f"{found['verdict']}, with {totals} s"


main(check)
