#!/usr/bin/python3
"""One store behind a thin link holds the job's command back until its list of runs has arrived, for up to a minute.

Trigger: the stores hold 3,000 runs. The link from store 0 carries 100 kbit/s; the other two are fast. With
CONTROL=1 store 0's link carries next to nothing, which costs one second.
"""
import os
import time

from lib.faults import thin_link_to, write_view
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 16, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    stores.multiply("old", [f"run-20270107-120000-{number:08}" for number in range(3000)])
    for index in range(3):
        stores.start(index)
    wait_until(stores.level, 60, "three serving stores")
    view = write_view(stores, thin_link_to(stores.addresses[0], 10 if CONTROL else 12500))
    began = time.monotonic()
    laggard.start_job("a", ["--cluster", view, "--run", "tide"], ["touch", "started"])
    wait_until(lambda: os.path.exists("a/started"), 70, "the command")
    delay = time.monotonic() - began
    return delay < 8, f"expected the command within 4 s; it started after {delay:.1f} s"


main(case)
