#!/usr/bin/python3
"""On full stores, `close` says that a killed run "is still being recorded; stop its aggregators first".

Promises: `close` refuses a live root, and a full disk shows as such (docs/stores.md). `runs` says `unfinished`.
Trigger: two stores' disks are really full (tmpfs, in mounts of the script's own), the job is killed, and the operator
    closes its run to fetch it and make room. With CONTROL=1 the disks have room.
"""

import os
import subprocess
import sys
import time

from lib.stores import CONTROL, SetUpFailed, Stores, kill_descendants, main, wait_until


def case(laggard):
    for index in range(2):
        os.mkdir(f"cluster{index}")
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "none", f"cluster{index}"]).returncode:
            raise SetUpFailed("mount failed")
    try:
        stores = Stores(laggard)
        stores.play(20)
        wait_until(stores.saved, 30, "saved steps")
        if not CONTROL:
            subprocess.run("for i in 0 1; do cat /dev/zero > cluster$i/junk; done", shell=True, capture_output=True)
            wait_until(lambda: stores("status").returncode, 20, "full stores")
        time.sleep(1)
        kill_descendants(spare=[process.pid for process in stores.processes.values()])
        wait_until(lambda: stores.listing("run")["tide"]["state"] == "unfinished", 20, "a run without a root")
        done = stores("close", "tide", "--out", "tide.lag")
        return done.returncode == 0 or "two stores must take it" in done.stderr, (
            f"expected a trace, or the true cause; came {done.stdout + done.stderr!r}")
    finally:
        subprocess.run(["umount", "-l", "cluster0", "cluster1"])


if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
main(case)
