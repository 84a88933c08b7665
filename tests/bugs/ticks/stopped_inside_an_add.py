#!/usr/bin/python3
"""In ticks, a stop of over 3 s inside laggard_add makes a gap of one tick.

Trigger: a rank does little but add times, and is stopped three times for 6 s. CONTROL=1 has it begin and end a region
in place of that.
"""
import os
import signal
import subprocess
import time

from lib.cluster import CONTROL, gap_text, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <signal.h>
#include <stdlib.h>
static volatile sig_atomic_t is_over;
static void end(int number) { is_over = number; }
int main(int argc, char** argv) {
  signal(SIGUSR1, end);
  laggard_init(0, 1);
  int poll = laggard_region("poll", LAGGARD_WORK), adds = atoi(argv[1]);
  while (!is_over) {
    if (adds) laggard_add(poll, 1); else { laggard_begin(poll); laggard_end(poll); }
  }
  laggard_finish();
}
"""


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    env = {**os.environ, "LAGGARD_RINGS": str(lab.rings("h0")), "LAGGARD_WINDOWS": "clock"}
    rank = subprocess.Popen([lab.compile("adder", PROGRAM, "-llaggard"), str(int(not CONTROL))], env=env)
    for _ in range(3):
        time.sleep(2)
        rank.send_signal(signal.SIGSTOP)
        time.sleep(6)
        rank.send_signal(signal.SIGCONT)
    rank.send_signal(signal.SIGUSR1)
    rank.wait()
    lab.await_end()
    return not lab.gaps(), f"expected no gap; got {gap_text(lab.gaps())}"


main(test)
