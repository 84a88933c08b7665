#!/usr/bin/python3
"""Two disks that are rolled back to snapshots take saved windows with them, and nothing says so.

Trigger: store 2 goes down after the job has saved for 15 s, the job is killed later, and the files of stores 0 and 1
go back to what they were before the job, in the same folders. With CONTROL=1 only those of store 0 do, and then
there must be no warning.
"""
import glob
import os
import shutil
import time

from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    for index in range(2):
        shutil.copytree(stores.folder(index), f"snapshot{index}")
    before = descendants()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100000, -1, 5])
    wait_until(stores.saved, 30, "saved steps")
    time.sleep(15)
    stores.stop(2)
    early = stores.saved()
    wait_until(lambda: stores.saved() > early + 100, 30, "more saved steps")
    kill_descendants(spare=before)
    seen = stores.saved()
    stores.stop(0, 1)
    for index in [0] if CONTROL else [0, 1]:
        for file in glob.glob(f"{stores.folder(index)}/runs/*"):
            os.remove(file)
        shutil.copy(f"snapshot{index}/roster", stores.folder(index))
    stores.start_all()
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    return (left >= seen) != ("warning" in done.stderr), (
        f"expected either the {seen} saved steps or a warning; there are {left}, with warnings {done.stderr!r}")


main(case)
