#!/usr/bin/python3
"""With NO fault, the root dies of SIGSEGV when a run in ticks that is over its budget idles for a whole block.

Promises: T3, T6, T8 (and B7's "true cause"). Trigger: after a block that had to give up detail, no rank is in any
region for 64 ticks. Cause: such a block has no regions, so Rung::write_to (tree/fitting/ladder.cc) takes
std::ranges::max of an empty list. Each successor tries the same block and dies too, so nothing more is saved.
CONTROL=1 spends the pause inside a region.
"""
import subprocess

from lib.cluster import CONTROL, main, wait_for

APP = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void work(int turns) {
  for (int k = 0; k < turns; ++k) {
    for (int r = 0; r < 40; ++r) laggard_add(r, 10000 + rand() % 30000);
    usleep(10000);
  }
}
int main(int argc, char** argv) {
  if (laggard_init(atoi(argv[1]), 8) != LAGGARD_OK) return 2;
  srand(atoi(argv[1]) + 1);
  for (int r = 0; r < 40; ++r) {
    char name[16];
    sprintf(name, "r%d", r);
    laggard_region(name, LAGGARD_WORK);
  }
  work(700);
  if (argc > 2) laggard_begin(0);
  sleep(14);
  if (argc > 2) laggard_end(0);
  work(100);
  laggard_finish();
}
"""


def test(lab):
    lab.cluster(flags=["--budget", "100kB", "--expected-seconds", 25])
    lab.roles_for("h")
    program = lab.compile("idler", APP, "-llaggard")
    env = {"LAGGARD_RINGS": str(lab.rings("h")), "LAGGARD_WINDOWS": "clock"}
    ranks = [subprocess.Popen([program, str(rank), *["inside"] * CONTROL], env=env) for rank in range(8)]
    for rank in ranks:
        rank.wait()
    has_ended = wait_for(lab.has_ended, 12, 0.5)
    dead = [name for name, role in lab.roles.items() if (role.poll() or 0) < 0]
    return has_ended and not dead and not lab.gaps(), (
        f"expected a whole trace; ended: {has_ended}, died of a signal: {dead}, gaps: {len(lab.gaps())}"
    )


main(test)
