#!/usr/bin/python3
"""If it is held up, `close --rows` makes a final gap of the kept rows, and says that it has
them.

Trigger: a read of the rows takes 15 s, as on a crowded login node or a file system that hangs.
The run ends on the long-lived stores as `finished`, with a gap. `close` prints "closed, with the kept rows of 4
ranks" and exits 0. A second `close --rows --out` "takes no more rows", and writes the gap again.
CONTROL=1 pauses nothing.
"""
import glob
import os

from lib.faults import hold_up_reading_of_kept_rows
from lib.stores import CONTROL, Stores, descendants, fill_disk, kill_descendants, main, wait_until

STEPS = 1000


def case(laggard):
    stores = Stores(laggard)
    before = descendants()
    flags = ["--cluster", stores.file, "--run", "tide", "--out", "t.lag"]
    laggard.start_job("a", flags, [laggard.build_program(), 4, STEPS, 64, 5])
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 56, 30, "saved steps")
    for store in stores.processes.values():
        fill_disk(store.pid)
    open("a/go", "w").close()
    rows = os.path.dirname(wait_until(lambda: glob.glob("a/*.rows/*"), 60, "kept rows")[0])
    kill_descendants(spare=before)
    for store in stores.processes.values():
        fill_disk(store.pid, full=False)
    wait_until(lambda: not any(store["problem"] for store in stores.listing("store").values()), 20, "room")

    if not CONTROL:
        hold_up_reading_of_kept_rows()
    close = laggard.start("close", "tide", "--cluster", stores.file, "--rows", rows, "--out", "1.lag", log="close.txt")
    wait_until(lambda: CONTROL or os.path.exists("paused"), 60, "the pause")
    print("status", close.wait(), open("close.txt").read())
    again = stores("close", "tide", "--rows", rows, "--out", "2.lag")
    print(again.stdout, again.stderr)
    saved = len(laggard.saved_steps("2.lag"))
    return saved == STEPS, f"expected {STEPS} saved steps, at least the second time; came {saved}"


main(case)
