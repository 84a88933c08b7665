#!/usr/bin/python3
"""`slowest --follow --regions NAME` prints nothing and fails if the first saved block does not have that region
yet.

Trigger: plain use. The program first names `output` at step 100, and the follower starts with the job.
CONTROL=1 names the region at the start.
"""
import os
import subprocess

from lib.cluster import CONTROL, SetUp, main

APP = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (laggard_init(0, 1) != LAGGARD_OK) return 2;
  if (argc > 1) laggard_region("output", LAGGARD_WORK);
  for (int step = 0; step < 150; ++step) {
    int region = laggard_region(step == 100 ? "output" : "solve", LAGGARD_WORK);
    laggard_begin(region); usleep(100000); laggard_end(region);
    laggard_step();
  }
  laggard_finish();
}
"""


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0")
    words = ["slowest", lab.run, "--regions", "output", "--json"]
    job = subprocess.Popen(
        [lab.compile("late", APP, "-llaggard"), *(["early"] if CONTROL else [])],
        env={**os.environ, "LAGGARD_RINGS": str(lab.rings("h0"))},
    )
    followed = lab.ask(*words, "--follow")
    job.wait()
    lab.await_end()
    step = [line for line in lab.ask(*words).stdout.splitlines() if '"first_step":100,' in line]
    if not step:
        raise SetUp("step 100 was not saved")
    return (
        step[0] in followed.stdout and followed.returncode == 0,
        (
            f"expected step 100 and status 0; got {len(followed.stdout.splitlines())} lines and status "
            f"{followed.returncode}: {followed.stderr.strip().splitlines()[-1:]}"
        ),
    )


main(test)
