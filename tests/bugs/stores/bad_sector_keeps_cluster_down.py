#!/usr/bin/python3
"""One unreadable sector in an old run's state file is never mended, and keeps all three stores from serving after a
restart.

Trigger: on store 0, reads of one sector of runs/old.state fail with EIO until it is written, as on a real disk. The
store runs so for several scrubs; then all three restart, as after a power cut. With CONTROL=1 the sector reads as
zeros instead.
"""
import time

from lib.faults import BAD_SECTORS, preloading, spoil_sector
from lib.stores import CONTROL, Stores, main, wait_until

STATE = "cluster0/runs/old.state"


def case(laggard):
    disk = preloading(BAD_SECTORS, BAD_FILE=STATE)
    stores = Stores(laggard, start=False)

    def start():
        for index in range(3):
            stores.start(index, "--scrub-pause-seconds", 1, env=disk)

    start()
    stores.record("old", 40, "old.lag")
    wait_until(stores.level, 20, "three copies")
    spoil_sector(STATE, 0, CONTROL)
    time.sleep(6)
    print(stores("runs").stdout)
    stores.stop()
    start()
    wait_until(stores.level, 20)
    print(stores("runs").stdout)
    states = stores.states()
    return states.count("serving") >= 2, f"expected at least two serving stores within 20 s; came {states}"


main(case)
