#!/usr/bin/python3
"""SIGINT that a program sends to a script's group ends the script without `run`; with it, the script goes on.

Trigger: killpg(SIGINT), as a notebook's interrupt button or `timeout -s INT` sends, to a bash script that calls
`run`.
CONTROL=1 leaves `run` out.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    front = "" if CONTROL else "$L run --"
    script = subprocess.Popen(
        ["bash", "-c", f"{front} sh -c 'touch ready; exec sleep 50'; touch went_on"],
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    need(until(Path("ready").exists, 20), "the program did not start")
    time.sleep(1)
    os.killpg(script.pid, signal.SIGINT)
    script.wait(40)
    went_on = Path("went_on").exists()
    return not went_on, f"expected the script to end; it {'went on' if went_on else 'did'}"


main(scenario)
