#!/usr/bin/python3
"""With one store down, restarting another stops saving and reading, though two sound stores run.

Trigger: store 0 is down, and store 1 restarts on its own folder. With CONTROL=1 it does not restart.
"""
import time

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.play(20)
    wait_until(stores.saved, 20, "saved steps")
    stores.stop(0)
    before = stores.saved()
    if not CONTROL:
        stores.stop(1)
        stores.start(1)
    time.sleep(10)
    after = stores.saved()
    return after > before + 40, f"expected saving to go on from {before} steps; {after} can be read"


main(case)
