#!/usr/bin/python3
"""Backups of running stores lose a block that was saved before they were begun, though they hold its bytes.

Promises: the folders "may be running", and copies give "all that were saved when they were made" (docs/stores.md).
Trigger: the log is copied before the state file, as rsync and sorted tar do, and a block is saved between the two.
    With CONTROL=1 the state file is copied first.
"""

import shutil
import time

from lib.stores import CONTROL, Stores, kill_descendants, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.play(4)  # A block in 2 s.
    seen = wait_until(lambda: (steps := stores.saved()) >= 16 and steps, 40, "saved steps")
    time.sleep(0.3)
    first, second = ("state", "log") if CONTROL else ("log", "state")
    for index in range(3):
        shutil.copytree(stores.folder(index), f"backup{index}", ignore=shutil.ignore_patterns(f"*.{second}"))
    wait_until(lambda: stores.saved() > seen, 20, "another block")
    time.sleep(0.3)
    for index in range(3):
        shutil.copy(f"{stores.folder(index)}/runs/tide.{second}", f"backup{index}/runs")
    laggard("close", "tide", *(f"--data=backup{index}" for index in range(3)), "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    kill_descendants()
    stores.restore(0, 1, 2)
    return min(left, stores.saved()) >= seen, (
        f"expected the {seen} steps saved before the backup; came {left}, and {stores.saved()} on restored stores")


main(case)
