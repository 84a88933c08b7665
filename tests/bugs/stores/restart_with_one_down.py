#!/usr/bin/python3
"""With one store down, restarting another stops saving and reading, though two sound stores run.

This limit is inherent. The script checks that saving only pauses: once all three are up it goes on, with no gap.
Trigger: store 0 is down, and store 1 restarts on its own folder. With CONTROL=1 it does not restart.
"""
import time
from collections import Counter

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
    if CONTROL:
        return after > before + 40, f"expected saving to go on from {before} steps; {after} can be read"
    stores.start(0)
    wait_until(lambda: stores.saved() > before + 200, 60)
    states = [window["state"] for window in laggard.windows("tide", "--cluster", stores.file) or []]
    return (after == 0 and len(states) > before + 200 and set(states) == {"saved"},
            f"expected a pause, and then the steps of its 10 s too; came {after} steps, and then {Counter(states)}")


main(case)
