#!/usr/bin/python3
"""`diff` calls the same program many times slower if one run summed its steps, and was killed.

Promise: A6, docs/diff.md: the verdict says whether B took less time, and "two runs may cut one job into different
steps".
Trigger: B has --sum-steps 8. CONTROL=1 leaves that out.
"""
# cores: own
import json
import subprocess

from lib.views import CONTROL, LAGGARD, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  laggard_init(0, 1);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 160; ++step) {
    if (step == atoi(argv[1])) return 1;
    laggard_begin(solve); usleep(15000); laggard_end(solve);
    laggard_step();
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--out", "a.lag", "--", "./app", -1)
    subprocess.run([LAGGARD, "run", "--out", "b.lag", "--sum-steps", "1" if CONTROL else "8", "--", "./app", "120"],
                   capture_output=True)
    answer = json.loads(laggard("diff", "a.lag", "b.lag", "--json"))
    a_ns, b_ns = (answer[side]["step_ns"] for side in "ab")
    return (answer["verdict"] != "slower" or b_ns < 2 * a_ns, "no great slowdown",
            f"{answer['verdict']}, with steps of {b_ns / 1e6:.1f} ms against {a_ns / 1e6:.1f} ms")


main(check)
