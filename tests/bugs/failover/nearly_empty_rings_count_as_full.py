#!/usr/bin/python3
"""A program names many regions and enters a few in each step. An agent's outage then becomes a gap, although every ring
is over nine tenths empty and has every row.

Promises: "a failure shorter than the rings costs no data" (docs/cluster.md#failures); rows are `missing` only when
"other rings were nearly full" (docs/cluster.md#gaps).

Trigger: 400 regions, of which a step enters 3, and one of two agents is paused for 1,600 steps. All settings are the
defaults. The control pauses both for as long, and loses nothing.

Cause: ProcessRing::capacity_rows (src/recorder/process_ring.cc) takes each row to have a value for every named region,
while RingWriter::append stores only those that were entered. Patience::overdue_end goes by that figure, and not by the
bytes that are in use.
"""
import os
import signal
import subprocess
import time

from lib.cluster import CONTROL, main

PAUSED = ["agent-h0", "agent-h1"] if CONTROL else ["agent-h1"]
STEPS = 2200
APP = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  if (laggard_init(atoi(argv[1]), 2) != LAGGARD_OK) return 2;
  int regions[400];
  for (int i = 0; i < 400; ++i) {
    char name[16];
    sprintf(name, "r%d", i);
    regions[i] = laggard_region(name, LAGGARD_WORK);
  }
  for (int step = 0; step < atoi(argv[2]); ++step) {
    struct timespec rest = {0, 11000000};
    nanosleep(&rest, 0);
    for (int i = 0; i < 3; ++i) laggard_add(regions[i], 1000000 + step);
    laggard_step();
    if (step == 200 || step == 1800) {
      puts("{}");
      fflush(stdout);
    }
  }
  laggard_finish();
  puts("{}");
}
"""


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program = lab.compile("sparse", APP, "-llaggard")
    time.sleep(0.5)
    for rank in range(2):
        lab.ranks[rank] = subprocess.Popen([program, str(rank), str(STEPS)], stdout=subprocess.PIPE, bufsize=0,
                                           env={**os.environ, "LAGGARD_RINGS": str(lab.rings(f"h{rank}"))})
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for rank in lab.ranks.values():
            rank.stdout.readline()
        for agent in PAUSED:
            lab.signal(agent, number)
    return lab.outcome(f"all {STEPS} steps")


main(test)
