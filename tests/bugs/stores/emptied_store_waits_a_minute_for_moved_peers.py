#!/usr/bin/python3
"""A store whose two peers were replaced takes a minute to recover from a lost disk, and no run can be read until then.

The two peers serve all the while. The cluster file's one working address is the emptied store, which knows of neither.

Promises: the old cluster file keeps working while one of its addresses does; one lost disk delays no save
    (docs/stores.md).
Trigger: stores 1 and 2 are replaced in turn. Store 0 is then started on an empty folder. With CONTROL=1 it keeps its
    folder.
Cause: peers that were level spoke once a minute, even after their connection to a store had broken.
"""

import time

from lib.replacing import replace_in_turn
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 80


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", STEPS, "tide.lag")
    replace_in_turn(stores, 1, 2)
    time.sleep(5)  # Until the stores have nothing left to tell each other.
    stores.stop(0)
    stores.start(0, data=None if CONTROL else "empty")
    saved = wait_until(stores.saved, 15) or 0
    print(stores("runs").stdout)
    return saved == STEPS, f"expected {STEPS} saved steps within 15 s; came {saved}"


main(case)
