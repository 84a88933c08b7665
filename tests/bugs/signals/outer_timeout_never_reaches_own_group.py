#!/usr/bin/python3
"""Under `timeout`, `run` swallows the signal if its command has taken a process group of its own.

Trigger: `timeout 11h laggard run -- COMMAND`, where COMMAND calls setpgid or setsid: a driver with os.setpgrp(),
`setsid`, or another `timeout`. GNU timeout signals its child and then its group. The limit then stops nothing.
CONTROL=1 leaves out the setpgid.
"""
import signal
import sys
from pathlib import Path

from lib.launcher import CONTROL, main, need, signal_arrives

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
        command = f"timeout 1h {front} {sys.executable} driver.py {'same' if CONTROL else 'own'}"
        return signal_arrives(site, command, lambda job: job.send_signal(signal.SIGALRM), 70)  # Its time is up.

    need(arrives(""), "the signal does not come without run either")
    came = arrives("$L run --")
    return came, f"expected SIGTERM at the limit, as without run; it {'came' if came else 'never came'}"


main(scenario)
