#!/usr/bin/python3
"""With no fault, `report` dies of SIGSEGV on the trace of a plain program that ends with its output, and `run`
loses its coordinator nine times.

Trigger: `laggard run` of four ranks that end 60 steps, spend 19 s outside all regions, and then write their output
in another region for 5.15 s. The trace is right: steps, empty ticks, busy ticks. With IDLE=0 there is no such
pause, but last_block_counted_twice.py's bug puts empty ticks in its place, and the crash is the same. CONTROL=1 has
no output.
"""
import os
import subprocess

from lib.cluster import CONTROL, SetUp, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int argc, char** argv) {
  laggard_init(atoi(argv[1]), 4);
  int solve = laggard_region("solve", LAGGARD_WORK), output = laggard_region("output", LAGGARD_WORK);
  for (int i = 0; i < 60; ++i) { laggard_begin(solve); usleep(atoi(argv[2])); laggard_end(solve); laggard_step(); }
  for (double t = now(); now() - t < atof(argv[3]);) usleep(20000);
  for (double t = now(); now() - t < atof(argv[4]);) { laggard_begin(output); usleep(20000); laggard_end(output); }
  laggard_finish();
}
"""


def test(lab):
    program = lab.compile("model", PROGRAM, "-llaggard")
    idle = int(os.environ.get("IDLE", 19))
    runs = []
    for i in range(4):
        ranks = f"for r in 0 1 2 3; do {program} $r {305000 + 5000 * i} {idle} {0 if CONTROL else 5.15} & done; wait"
        runs.append(
            subprocess.Popen(
                [lab.laggard, "run", "--out", f"t{i}.lag", "--", "sh", "-c", ranks],
                cwd=lab.folder,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
        )
    deaths = [run.communicate(timeout=85)[0].count("has died") for run in runs]
    if not all((lab.folder / f"t{i}.lag").exists() for i in range(4)):
        raise SetUp("a trace is missing")
    statuses = [
        subprocess.run([lab.laggard, "report", lab.folder / f"t{i}.lag"], capture_output=True).returncode
        for i in range(4)
    ]
    return (
        not any(statuses),
        f"expected four reports; `report` exited with {statuses}, and `run` told of {deaths} deaths of its coordinator",
    )


main(test)
