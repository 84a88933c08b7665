#!/usr/bin/python3
"""A reader that happens to ask the one slow store stays with it to the end, though two fast ones have the run.

Trigger: the link from store 0 carries 1 Mbit/s; the other two are fast. With CONTROL=1 store 0 is down instead.
"""
import contextlib
import subprocess
import time

from lib.faults import thin_link_to, write_view
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    size = len(stores.record("tide", 3200, "tide.lag"))
    wait_until(stores.level, 20, "three copies")
    view = write_view(stores, laggard.address() if CONTROL else thin_link_to(stores.addresses[0], 125000))
    seconds = []
    while len(seconds) < 40 and max(seconds, default=0) < 10:  # Which store a reader asks first is random.
        began = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            laggard("close", "tide", "--cluster", view, "--out", f"{len(seconds)}.lag", must=True, timeout=15)
        seconds.append(round(time.monotonic() - began, 1))
    return max(seconds) < 10, f"expected every copy of {size} bytes within a few seconds; they took {seconds}"


main(case)
