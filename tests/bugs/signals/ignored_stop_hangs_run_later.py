#!/usr/bin/python3
"""After a SIGTSTP that the command did not stop for, a later pause of the command alone stops `run` for good.

Trigger: SIGTSTP to the job, which the command catches or ignores. At any later time, SIGSTOP and SIGCONT to the
command alone. The command ends, and `run` stays stopped.
CONTROL=1 leaves the SIGTSTP out.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, until

PROGRAM = """
import os, pathlib, signal, time
signal.signal(signal.SIGTSTP, lambda *_: None)
pathlib.Path("pid").write_text(str(os.getpid()))
while not os.path.exists("end"):
    time.sleep(0.05)
"""


def scenario(site):
    Path("program.py").write_text(PROGRAM)
    os.setsid()  # So that the job's group is no orphan, for which the kernel would drop SIGTSTP.
    job = subprocess.Popen(
        [site.laggard, "run", "--", "python3", "program.py"], stdin=subprocess.DEVNULL, preexec_fn=os.setpgrp
    )
    command = until(lambda: Path("pid").exists() and int(Path("pid").read_text() or 0), 20)
    need(command, "the program did not start")
    time.sleep(1)
    if not CONTROL:
        os.killpg(job.pid, signal.SIGTSTP)
    for number in signal.SIGSTOP, signal.SIGCONT:
        time.sleep(2)
        os.kill(command, number)
    Path("end").touch()
    need(until(lambda: command not in processes(), 20), "the program did not end")
    if until(lambda: job.poll() is not None, 15):
        return True, "`run` returned"
    state = Path(f"/proc/{job.pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
    return state != "T", f"expected `run` to return after the command; its state is {state}"


main(scenario)
