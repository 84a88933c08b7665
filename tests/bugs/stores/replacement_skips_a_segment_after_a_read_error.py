#!/usr/bin/python3
"""A replacement is called complete without its peer's segments, if that peer fails to read them for a moment.

Nothing says so, and it never asks again. The next replacement then retires the last copy, and `close` ends the run
without the rows that both agents had "on two stores".

Promises: segments outlast the replacement of every store in turn, and a starting store is not `serving` until it has
    copied them (docs/spec/segments.md).
Trigger: hosts seal their rows while store 2's disk is full. Store 0 is replaced while store 1's reads of segments fail
    with EIO, for 3 s. Store 1 is replaced once `runs` shows that to be complete. With CONTROL=1 no read fails.
Cause: SegmentShelf::get answered a failed read with no bytes, which SegmentRefill took for a segment that was dropped.
"""

import glob
import os
import threading

from lib.by_hand import Job
from lib.faults import BAD_SECTORS, preloading
from lib.replacing import replace_in_turn
from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, wait_until

STEPS = 400


def case(laggard):
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, env=preloading(BAD_SECTORS, BAD_FILE="segments/tide@") if index == 1 else None)
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    fill_disk(stores.processes[2].pid)
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores():
        raise SetUpFailed("the rows are not on two stores")
    fill_disk(stores.processes[2].pid, full=False)
    if not CONTROL:
        open("bad.0", "w").close()
        threading.Timer(3, os.remove, ["bad.0"]).start()
    replace_in_turn(stores, 0)
    wait_until(lambda: not os.path.exists("bad.0"), 10, "the end of the errors")
    replace_in_turn(stores, 1)
    print(stores("runs").stdout, glob.glob("*/segments/*"))
    done = stores("close", "tide", must=True)
    return stores.saved() == STEPS, f"expected {STEPS} saved steps; came {stores.saved()}, and warnings {done.stderr!r}"


main(case)
