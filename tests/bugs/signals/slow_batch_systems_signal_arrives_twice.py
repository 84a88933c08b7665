#!/usr/bin/python3
"""A batch system signals a job's processes one by one, and pauses after `run`. The command gets the signal twice.

Promise: L1, the command gets each signal once.
Trigger: the pause is 0.2 s, as on a busy host. CONTROL=1 has `run` come last.
Cause: `run` waited only 0.1 s for its witness to get the signal too.
"""
# cores: own
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.launcher import CONTROL, descendants, main, need, send, until

COUNTER = """import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
print(flush=True)
signal.sigwait([signal.SIGRTMIN])
print(1 + bool(signal.sigtimedwait([signal.SIGRTMIN], 3)))
"""


def scenario(site):
    Path("nodes").write_text("head\n")
    job = subprocess.Popen([site.laggard, "run", "--host-launcher", "env", "--", sys.executable, "-c", COUNTER],
                           env=dict(os.environ, PBS_NODEFILE="nodes"), stdout=subprocess.PIPE, start_new_session=True)
    need(job.stdout.readline() and until(lambda: len(site.roles("host")) == 2, 30), "the job did not start")
    others = descendants(job.pid)
    first, last = (others, [job.pid]) if CONTROL else ([job.pid], others)
    send(first, signal.SIGRTMIN)
    time.sleep(0.2)
    send(last, signal.SIGRTMIN)
    count = int(job.stdout.readline())
    return count == 1, f"expected one signal; came {count}"


main(scenario)
