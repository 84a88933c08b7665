#!/usr/bin/python3
"""With thousands of runs and thin links, gossip leaves a recovering store almost none of the link.

Trigger: the stores hold 6,000 runs, and each link carries 4 Mbit/s. Store 0 is down for one small run, and is
started again. With CONTROL=1 they hold 30 runs.
"""
import time

from lib.faults import thin_link_to, write_view
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 16, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop(0)
    stores.record("tide", 6400, "tide.lag")
    stores.stop(1, 2)
    stores.multiply("old", [f"run-20270107-120000-{number:08}" for number in range(30 if CONTROL else 6000)])
    view = write_view(stores, *(thin_link_to(address, 500000, 500000, chunk=16384) for address in stores.addresses))
    for index in range(3):
        laggard.start("store", "--cluster", view, "--index", index, "--data", stores.folder(index),
                      "--listen", stores.addresses[index], log=f"thin{index}.txt")
    began = time.monotonic()
    served = wait_until(lambda: "is serving" in open("thin0.txt").read(), 60)
    print(stores("runs").stdout[:330], open("thin0.txt").read()[-500:])
    return (
        bool(served),
        f"expected store 0 to serve; after {time.monotonic() - began:.0f} s it {'does' if served else 'does not'}",
    )


main(case)
