#!/usr/bin/python3
"""All three stores are restored from backups that lack a run's later windows, and restarted a second after they all
serve. `close` then ends the run without those windows, with no warning and no mark.

Promise: after a restore, runs that were open are marked as perhaps lacking windows (docs/stores.md).
Trigger: the restart, on slow disks that hold 200 other unfinished runs. With CONTROL=1 there is none.
Cause: a store serves, and clears `restored` in its roster, while the runs' marks still wait for their turn to be saved.
"""
import subprocess
import time

from lib.faults import preloading
from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until

SLOW_DISK = r"""
#include <unistd.h>
int fsync(int fd) { return usleep(50000); }
int fdatasync(int fd) { return fsync(fd); }
"""


def case(laggard):
    stores, disk = Stores(laggard), preloading(SLOW_DISK)
    program, before = laggard.build_program(), descendants()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "killed"], [program, 2, 100000, -1, 5])
    wait_until(lambda: stores.saved("killed"), 20, "saved steps")
    kill_descendants(spare=before)
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    stores.multiply("killed", [f"killed{number}" for number in range(200)])
    stores.start_all()

    before = descendants()
    stores.start_job([program, 2, 100000, 64, 5])
    wait_until(lambda: stores.saved() == 64 and stores.level(), 20, "saved steps")
    for index in range(3):
        subprocess.run(["cp", "-a", stores.folder(index), f"backup{index}"], check=True)
    open("a/go", "w").close()
    wait_until(lambda: stores.saved() > 160, 20, "more saved steps")
    kill_descendants(spare=before)
    seen = stores.saved()

    for _ in range(1 if CONTROL else 2):
        stores.stop()
        for index in range(3):
            stores.start(index, data=f"backup{index}", env=disk)
        wait_until(stores.level, 30, "three serving stores")
        time.sleep(1)
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    return left >= seen or "warning" in done.stderr, (
        f"expected the {seen} saved steps or a warning; there are {left}, with warnings {done.stderr!r}")


main(case)
