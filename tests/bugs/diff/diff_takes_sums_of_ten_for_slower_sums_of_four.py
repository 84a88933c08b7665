#!/usr/bin/python3
"""`diff` calls the same program 150% slower if one run summed four steps into each, and the other ten.

Promise: A6, docs/diff.md: steps are not compared "if one run sums more steps into each, which its labels show".
Trigger: B has --sum-steps 10. CONTROL=1 gives it 8.
"""
# cores: own
import json

from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <unistd.h>
int main(void) {
  laggard_init(0, 1);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 200; ++step) { laggard_begin(solve); usleep(10000); laggard_end(solve); laggard_step(); }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--out", "a.lag", "--sum-steps", 4, "--", "./app")
    laggard("run", "--out", "b.lag", "--sum-steps", 8 if CONTROL else 10, "--", "./app")
    came = json.loads(laggard("diff", "a.lag", "b.lag", "--steps", "2-15", "--json"))["verdict"]
    return came != "slower", "no slowdown", came


main(check)
