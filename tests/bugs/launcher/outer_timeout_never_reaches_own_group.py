#!/usr/bin/python3
"""Under `timeout`, `run` swallows the signal if its command has taken a process group of its own.

Trigger: `timeout 11h laggard run -- COMMAND`, where COMMAND calls setpgid or setsid: a driver with os.setpgrp(),
`setsid`, or another `timeout`. GNU timeout signals its child and then its group. The limit then stops nothing.
CONTROL=1 leaves out the setpgid.
"""
import signal
import sys
import time
from pathlib import Path

from lib_launcher import CONTROL, main, need, until

DRIVER = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
if sys.argv[1] == "own":
    os.setpgrp()
open("ready", "w").close()
if signal.sigtimedwait([signal.SIGTERM], 8):
    open("had", "w").close()
"""


def scenario(site):
    Path("driver.py").write_text(DRIVER)

    def arrives(front):
        site.must("rm -f ready had")
        job = site.start(f"exec timeout 1h {front} {sys.executable} driver.py {'same' if CONTROL else 'own'}")
        need(until(Path("ready").exists, 30), "the driver did not start")
        time.sleep(1)
        job.send_signal(signal.SIGALRM)  # Its time is up.
        job.wait(70)
        return Path("had").exists()

    need(arrives(""), "the signal does not come without run either")
    came = arrives("$L run --")
    return came, f"expected SIGTERM at the limit, as without run; it {'came' if came else 'never came'}"


main(scenario)
