#!/usr/bin/python3
"""A command that takes a group of its own gets a signal twice if that is sent to every process of the job.

Trigger: `run` leads its group, as at a shell or as a service; the command calls setpgid(0, 0), as GNU timeout and
many job drivers do; each process of the job is signalled, as a batch system or systemd does. A real-time signal is
used so that the two cannot merge.
CONTROL=1: the command stays in its group.
"""
import signal
import subprocess
import time
from pathlib import Path

from lib.launcher import CONTROL, descendants, main, need, send, until

PROGRAM = """
import os, pathlib, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
if sys.argv[1] == "leave":
    os.setpgid(0, 0)
pathlib.Path("ready").touch()
count = int(signal.sigtimedwait([signal.SIGRTMIN], 30) is not None)
while signal.sigtimedwait([signal.SIGRTMIN], 3):
    count += 1
pathlib.Path("count").write_text(str(count))
"""


def scenario(site):
    Path("program.py").write_text(PROGRAM)
    job = subprocess.Popen(
        [site.laggard, "run", "--", "python3", "program.py", "stay" if CONTROL else "leave"],
        stdin=subprocess.DEVNULL,
        start_new_session=True,
    )
    need(until(Path("ready").exists, 20), "the program did not start")
    time.sleep(1)
    send([*descendants(job.pid), job.pid], signal.SIGRTMIN)
    count = until(lambda: Path("count").exists() and Path("count").read_text(), 40)
    need(count, "the program did not end")
    return count == "1", f"expected the signal once; it came {count} times"


main(scenario)
