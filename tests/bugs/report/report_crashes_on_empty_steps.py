#!/usr/bin/python3
"""`report` dies of SIGSEGV, and so does the coordinator of `run`, if half of the steps record no time.

Trigger: a program that times only a region which runs every second step or more seldom (radiation, output), and
ends a step every step. Any number of ranks.
Control: the region runs in every step.
"""
import glob

import os
import subprocess

import numpy as np
from lib.answers import CONTROL, FOLDER, LAGGARD, laggard, noisy, replay, setup_failed, verdict, with_barrier

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <time.h>
static void work(long ms) { struct timespec pause = {0, ms * 1000000}; nanosleep(&pause, 0); }
int main(int argc, char** argv) {
  laggard_init(0, 1);
  int radiation = laggard_region("radiation", LAGGARD_WORK);
  for (int step = 0; step < 60; ++step) {
    work(5);
    if (step % atoi(argv[1]) == 0) { laggard_begin(radiation); work(20); laggard_end(radiation); }
    laggard_step();
  }
  laggard_finish();
}
"""
period = 1 if CONTROL else 4
work = np.zeros((120, 16, 1))
work[::period] = noisy(np.random.default_rng(1), work[::period].shape, 50)
status = laggard("report", replay(with_barrier(work, 0), ["radiation", "barrier"]), check=False).returncode

build = os.path.dirname(LAGGARD)
source, program, trace = (os.path.join(FOLDER, name) for name in ("p.c", "p", "run.lag"))
open(source, "w").write(PROGRAM)
if (
    subprocess.run(
        [
            "cc",
            source,
            "-I",
            os.path.join(os.path.dirname(build), "include"),
            "-L",
            build,
            "-llaggard",
            "-Wl,-rpath," + build,
            "-o",
            program,
        ]
    ).returncode
    != 0
):
    setup_failed("cc")
said = laggard("run", "--out", trace, "--", program, period).stderr
deaths, left = said.count("has died"), len(glob.glob(trace + ".work*"))
verdict(
    status != 0 or deaths > 0,
    "report exits 0 and run's coordinator lives",
    f"report's status {status}; {deaths} deaths of the coordinator; {left} working folders left",
)
