#!/usr/bin/python3
"""Starting a restored backup of the three folders at other addresses makes the live stores exit.

Trigger: a trial restore, or reading an old run from a backup. The copies get a cluster file of their own, which
names none of the live addresses. It has the same secret, since a folder refuses any other.
"""
import os
import shutil
import time

from lib.stores import CONTROL, Stores, main


def case(laggard):
    live = Stores(laggard, "live")
    live.record("tide", 40, "tide.lag")
    for index in range(3):
        shutil.copytree(f"live{index}", f"trial{index}")
        if CONTROL:
            os.remove(f"trial{index}/roster")
    Stores(laggard, "trial", secret_of=live)
    time.sleep(5)
    exited = [index for index, process in live.processes.items() if process.poll() is not None]
    for index in exited:
        print(open(f"live{index}.txt").read().splitlines()[-1])
    readable = len(laggard.saved_steps("tide", "--cluster", live.file))
    return not exited, f"expected the live stores to go on; exited: {exited}, steps readable there: {readable} of 40"


main(case)
