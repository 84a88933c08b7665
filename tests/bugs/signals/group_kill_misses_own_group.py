#!/usr/bin/python3
"""SIGSTOP and SIGKILL for the job's process group miss a command that takes a group of its own.

Trigger: `kill -STOP %1`, `kill -CONT %1` and `kill -KILL %1` on `laggard run -- timeout 1h PROGRAM`. Without `run`,
timeout would have led that group. SIGKILL for `run` alone must still spare it. CONTROL=1 leaves timeout out.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    def start(name):
        command = [*["timeout", "1h"] * (not CONTROL), "./stepper", "100000", "10"]
        run = subprocess.Popen([site.laggard, "run", "--out", f"{name}.lag", "--", *command], start_new_session=True,
                               env={**os.environ, "COUNTS": name})
        need(until(lambda: site.whole_steps(name, 1) > 100, 30), "the job did not run")
        return run.pid

    def goes_on(name):
        steps = site.whole_steps(name, 1)
        time.sleep(1)
        return site.whole_steps(name, 1) > steps

    job, came = start("a"), []
    for number, runs in (signal.SIGSTOP, False), (signal.SIGCONT, True), (signal.SIGKILL, False):
        os.killpg(job, number)
        came.append(until(lambda: goes_on("a") == runs, 8))
    came.append(until(Path("a.lag").exists, 40))
    os.kill(start("b"), signal.SIGKILL)
    time.sleep(2)
    came.append(until(lambda: goes_on("b"), 8))
    return all(came), f"expected it to stop, go on, end, leave a trace, and outlive `run` alone; came {came}"


main(scenario)
