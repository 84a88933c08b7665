#!/usr/bin/python3
"""All three stores cannot be restored from backups that were made before two of them were replaced.

Each of those two waits for the other at its old address, so no run is saved and no open one is read.

Promises: to restore all three, start each on its own backup; the same command restarts a replacement, and the old
    cluster file keeps working while one of its addresses does (docs/stores.md).
Trigger: backups are made, stores 0 and 1 are replaced in turn, and all three are started on their backups with their
    usual commands. With CONTROL=1 the backups are made after the replacements.
Cause: a replacement announced its address only once it had heard both peers, so two that had lost each other's never
    met.
"""

import shutil

from lib.replacing import replace_in_turn
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 80, "tide.lag")
    wait_until(stores.level, 20, "three copies")
    stores.back_up(0, 1, 2)
    moved = replace_in_turn(stores, 0, 1)
    for index, folder in enumerate(("spare0", "spare1", stores.folder(2))):
        shutil.copytree(folder, f"later{index}")
    stores.stop()
    for index in range(3):
        flags = ("--replace-at", moved.addresses[index]) if index < 2 else ()
        stores.start(index, *flags, data=f"{'later' if CONTROL else 'backup'}{index}")
    right = wait_until(moved.level, 20)
    print(moved("runs").stdout)
    return bool(right), f"expected three serving stores; came {moved.states()}"


main(case)
