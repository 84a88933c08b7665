#!/usr/bin/python3
"""After all three `laggard run` processes die, a later launch is traced only as far as its rings hold.

Trigger: SIGKILL to all three, and then a launch of 1,500 steps whose ring is made small to save time.
CONTROL=1 kills only the first of the three.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    job = site.start(
        "LAGGARD_RING_BYTES=40000 exec $L run --out t.lag -- bash -c './stepper 10 20; touch first; sleep 4; ./stepper"
        " 1500 10'"
    )
    need(until(Path("first").exists, 20), "the first launch did not run")
    time.sleep(2)
    send([job.pid] if CONTROL else site.roles("run"), signal.SIGKILL)
    until(Path("t.launch2.lag").exists, 70)
    windows = site.windows("t.launch2.lag")
    exact = sum(window["steps"] for window in windows if window["state"] == "saved")
    return exact == 1500, f"expected 1500 saved steps of the second launch; came {exact}"


main(scenario)
