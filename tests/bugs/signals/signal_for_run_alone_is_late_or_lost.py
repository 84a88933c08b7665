#!/usr/bin/python3
"""A signal for `run` alone reaches the command 0.1 s late, and SIGSTOP or SIGKILL does not reach it.

Trigger: the signals go to the number of the process that was started. CONTROL=1 starts the command without `run`.
"""
# cores: own
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

ECHO = """import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
while True:
    print(os.getpid(), flush=True)
    signal.sigwait([signal.SIGUSR1])
"""


def scenario(site):
    job = subprocess.Popen([*[site.laggard, "run", "--"] * (not CONTROL), sys.executable, "-c", ECHO],
                           stdout=subprocess.PIPE, start_new_session=True)
    status = Path(f"/proc/{int(job.stdout.readline())}/status")

    def delay():
        time.sleep(0.3)
        sent = time.monotonic()
        job.send_signal(signal.SIGUSR1)
        need(job.stdout.readline(), "the command ended")
        return time.monotonic() - sent

    least = min(delay() for _ in range(5))
    os.kill(job.pid, signal.SIGSTOP)
    stopped = until(lambda: "stopped" in status.read_text(), 2)
    job.kill()
    job.wait()
    killed = until(lambda: not status.exists(), 2)
    return (least < 0.05 and stopped and killed,
            f"expected each signal at once; came one after {least:.3f} s, stopped {stopped}, killed {killed}")


main(scenario)
