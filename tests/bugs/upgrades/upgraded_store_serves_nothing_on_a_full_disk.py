#!/usr/bin/python3
"""An earlier release's store whose disk is full serves nothing once it is upgraded, not even runs that have ended.

That release starts and serves readers on the same disks.

Promises: released folders open in every later version (docs/developing.md); every saved window stays readable; a store
    with a full disk only acknowledges nothing (docs/stores.md).
Trigger: the three disks have no room for another file or folder, and the stores are upgraded. As in release 1.3, they
    have no folder `segments`. With CONTROL=1 they are restarted as the previous release.
Cause: open_data_folder in src/store/disk.cc had to make the folder `segments` before the store could start.
"""

import contextlib
import itertools
import os
import subprocess

from lib.case import judge_in_namespaces
from lib.stores import CONTROL, LAGGARD, Laggard, Stores, wait_until

STEPS = 80


def ask(folder):
    os.chdir(folder)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    old = Laggard(os.environ["LAGGARD_PREVIOUS"])
    stores = Stores(old, start=False)
    for disk in map(stores.folder, range(3)):
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,nr_inodes=32,mode=700", "none", disk], check=True)
    stores.start_all()
    stores.record("tide", STEPS, "tide.lag")
    wait_until(stores.level, 20, "three copies")
    stores.laggard = old if CONTROL else Laggard(LAGGARD)
    for index in range(3):
        stores.stop(index)
        os.rmdir(f"{stores.folder(index)}/segments")
        with contextlib.suppress(OSError):
            for number in itertools.count():
                os.mkdir(f"{stores.folder(index)}/other{number}")
        stores.start(index)
    saved = wait_until(stores.saved, 15) or 0
    print(stores("runs").stdout)
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved}"


judge_in_namespaces(ask)
