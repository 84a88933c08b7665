#!/usr/bin/python3
"""A killed rank that the tracer cannot see in /proc goes on getting ticks while a child that it has forked lives.

Trigger: `run` is in a container of its own, and the rank, which the clock cuts, is beside it. It has forked a worker,
and is killed in a long region. The job goes on for 10 s. With CONTROL=1 it forks none. It needs `unshare --pid`.
"""
import os
import subprocess
import time

from lib.stores import CONTAINER, CONTROL, main, wait_until

# Hands its environment to the rank, as a container's launcher would.
COMMAND = "env -0 > part; mv part variables; until test -e go; do sleep 0.1; done"
PROGRAM = r"""
#include <laggard/laggard.h>
#include <signal.h>
#include <unistd.h>
int main(int argc, char** argv) {
  laggard_init(0, 1);
  laggard_begin(laggard_region("work", LAGGARD_WORK));
  if (argc > 1 && !fork()) {
    for (int naps = 0; naps < 600 && access("go", F_OK); ++naps) usleep(100000);
    _exit(0);
  }
  sleep(5);
  raise(SIGKILL);
}
"""


def case(laggard):
    program = laggard.build_program(source=PROGRAM)
    tracer = [*CONTAINER, laggard.path, "run", "--no-mpi", "--out", "tide.lag"]
    job = subprocess.Popen([*tracer, "--", "sh", "-c", COMMAND], env={**os.environ, "LAGGARD_WINDOWS": "clock"})
    wait_until(lambda: os.path.exists("variables"), 20, "the command")
    variables = dict(entry.split("=", 1) for entry in open("variables").read().split("\0") if entry)
    began = time.monotonic()
    subprocess.run([program, *([] if CONTROL else ["fork"])], env=variables)
    lived = time.monotonic() - began
    time.sleep(10)
    open("go", "w").close()
    job.wait(80)
    traced = sum(window["wall_ns"] for window in laggard.windows("tide.lag") if window["state"] == "saved") / 1e9
    return 2 < traced < lived + 3, f"expected ticks for the {lived:.1f} s that the rank lived; came {traced:.1f} s"


main(case)
