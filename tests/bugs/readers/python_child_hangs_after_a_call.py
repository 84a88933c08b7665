#!/usr/bin/python3
"""A forked Python worker can hang for ever in its first call on a trace file, with neither an answer nor an error.

Promises: P1, "Calls may come from several threads", and only a trace that cannot be read fails. Forked workers are
    said to be mended (journal/bugs/python_pool_hangs_on_a_run_on_stores.md).
Trigger: the parent forks, as multiprocessing does, while another of its threads reads values. With ALONE=1 it has no
    other thread and forks just after a call, which hangs about one child in 300. With CONTROL=1 it only waits.
Cause: the child inherits the parent's TBB arena (src/query/parallel.cc) and pool of grids (borrowed_grid.cc), with
    whatever locks their threads held. TBB's workers are still busy for a moment after a call has returned.
"""

import os
import signal
import threading
import time

import numpy as np

from lib.values import CONTROL, folder, package, replay, verdict

ALONE = os.environ.get("ALONE") == "1"

folder()
replay(np.random.default_rng(1).integers(10**6, 2 * 10**6, (320, 14, 4)), "run.lag", "--block-steps", 32)
trace = package().open("run.lag")


def keep_reading():
    while True:
        trace.values()


if not (CONTROL or ALONE):
    threading.Thread(target=keep_reading, daemon=True).start()
began, children, hung = time.monotonic(), 0, False
while not hung and time.monotonic() - began < (120 if ALONE else 20):
    trace.values()
    if CONTROL:
        time.sleep(0.05)
    children += 1
    if (child := os.fork()) == 0:
        signal.alarm(15)
        trace.values(slice(0, 200))
        os._exit(0)
    hung = os.waitpid(child, 0)[1] != 0
verdict(not hung, "an answer in each child", f"none within 15 s in child {children}" if hung else f"{children} answers")
