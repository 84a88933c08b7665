#!/usr/bin/python3
"""Once a snapshot of a live job lies at its --out, readers of the live run show that file: fewer windows than before,
and an end.

Promise: S3 and B8 (no read shows less than an earlier one), P3 (`--follow` prints each step, and exits at the end).
Trigger: the manual's backup (`cp -a` of running stores, then `close --data ... --out tide.lag`) of a job on its own
stores, whose --out is tide.lag too. With CONTROL=1 `close` is given another file name.
Then the job is suspended for longer than a reader waits for stores.
"""
import contextlib
import os
import signal
import subprocess
import time

from lib.stores import CONTROL, descendants, main, wait_until

SOURCE = ("--cluster", "a/WORK/cluster.json")


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def followed():
    return open("followed.txt").read().count('"saved"')


def case(laggard):
    job = laggard.start_job("a", ["--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"],
                            [laggard.build_program(), 4, 600, 64, 5])
    wait_until(lambda: os.path.exists(SOURCE[1]) and laggard.saved_steps(*SOURCE), 30, "saved steps")
    for index in (0, 1):
        subprocess.run(["cp", "-a", f"a/WORK/store{index}", f"backup{index}"], check=True)
    follower = laggard.start("windows", *SOURCE, "--follow", "--json", log="followed.txt")
    wait_until(followed, 30, "the follower")
    out = "early.lag" if CONTROL else "a/tide.lag"
    laggard("close", "tide", "--data", "backup0", "--data", "backup1", "--out", out, must=True)
    open("a/go", "w").close()
    wait_until(lambda: followed() >= 128 or follower.poll() is not None, 30)
    later = len(laggard.saved_steps(*SOURCE))
    suspended = [pid for pid in descendants() if pid != follower.pid]
    send(suspended, signal.SIGSTOP)
    time.sleep(7)
    send(suspended, signal.SIGCONT)
    job.wait(80)
    wait_until(lambda: follower.poll() is not None, 30)
    return later >= 128 and (followed(), follower.returncode) == (600, 0), (
        f"expected at least 128 steps for a new reader, and a follower that ends with 600; there are {later}, and the "
        f"follower printed {followed()} and has the status {follower.returncode}")


main(case)
