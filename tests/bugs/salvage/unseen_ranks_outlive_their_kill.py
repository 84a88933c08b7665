#!/usr/bin/python3
"""Killed ranks that the tracer cannot see in /proc go on getting ticks until the job ends.

Trigger: `run` is in a container of its own, and the ranks, which the clock cuts, are beside it. They are killed in a
long region, and the job goes on for 10 s. With CONTROL=1 there is no container. It needs `unshare --pid`.
"""
import os
import signal
import subprocess
import time

from lib.stores import CONTAINER, CONTROL, PROGRAM, descendants, main, wait_until

# Hands its environment to the ranks, as a container's launcher would.
COMMAND = "env -0 > part; mv part variables; until test -e go; do sleep 0.1; done"


def case(laggard):
    program = laggard.build_program(
        source=PROGRAM.replace("if (step == hold) {", "if (step == hold) { laggard_begin(work);"))
    tracer = [*([] if CONTROL else CONTAINER), laggard.path, "run", "--no-mpi", "--out", "tide.lag"]
    job = subprocess.Popen([*tracer, "--", "sh", "-c", COMMAND], env={**os.environ, "LAGGARD_WINDOWS": "clock"})
    wait_until(lambda: os.path.exists("variables"), 20, "the command")
    variables = dict(entry.split("=", 1) for entry in open("variables").read().split("\0") if entry)
    began = time.monotonic()
    ranks = subprocess.Popen([program, "4", "500", "200", "5"], env=variables)
    wait_until(lambda: os.path.exists("held"), 20, "the program")
    time.sleep(4)
    for pid in descendants(ranks.pid):
        os.kill(pid, signal.SIGKILL)
    lived = time.monotonic() - began
    time.sleep(10)
    open("go", "w").close()
    job.wait(80)
    traced = sum(window["wall_ns"] for window in laggard.windows("tide.lag") if window["state"] == "saved") / 1e9
    return 2 < traced < lived + 3, f"expected ticks for the {lived:.1f} s that the ranks lived; came {traced:.1f} s"


main(case)
