#!/usr/bin/python3
"""Saved windows vanish when a second disk is lost before the first has recovered.

This limit is inherent. The script checks that `runs` tells of the loss.
Trigger: store 2 is down while a run is saved, and then stores 0 and 1 lose their disks. With CONTROL=1 only store 0
does.
"""
import shutil

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.stop(2)
    stores.record("tide", 40, "tide.lag")
    stores.stop(0, 1)
    for index in [0] if CONTROL else [0, 1]:
        shutil.rmtree(stores.folder(index))
    stores.start_all()
    if CONTROL:
        saved = len(wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 5) or [])
        return saved == 40, f"expected 40 saved steps; came {saved}"
    told = wait_until(lambda: "".join(store["problem"] for store in stores.listing("store").values()), 60) or ""
    return "lost their folders" in told, f"expected a word on the lost folders; came {told!r}"


main(case)
