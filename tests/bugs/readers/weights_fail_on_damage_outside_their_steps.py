#!/usr/bin/python3
"""In ticks, the weights of sound steps are refused if a later block is damaged, once some rank has finished early.

Promise: N5, docs/exports.md: a command that finds damage "goes on unless it is to print the damaged values themselves".
Trigger: one flipped byte in the trace's second half, at one place after another. CONTROL=1 flips none.
"""
import subprocess
from pathlib import Path

from lib.views import CONTROL, LAGGARD, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  laggard_init(rank, 4);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int pass = 0; pass < (rank ? 300 : 400); ++pass) { laggard_begin(solve); usleep(20000); laggard_end(solve); }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--out", "t.lag", "--block-steps", 16, "--",
            "sh", "-c", "for r in 0 1 2 3; do ./app $r & done; wait")
    sound = Path("t.lag").read_bytes()
    refusals = []
    for place in range(len(sound) // 2, len(sound), 40):
        damaged = bytearray(sound)
        damaged[place] ^= 0 if CONTROL else 255
        Path("d.lag").write_bytes(damaged)
        done = subprocess.run([LAGGARD, "export", "d.lag", "--format", "weights", "--steps", "0-15"],
                              capture_output=True, text=True)
        if len(done.stdout.split()) != 4:
            refusals.append(done.stderr.strip())
    return not refusals, "four weights each time", f"{len(refusals)} refusals: {refusals[:1]}"


main(check)
