#!/usr/bin/python3
"""With one store down, restarting another stops saving and reading, though two sound stores run.

Promise: a store's failure delays no save (docs/stores.md).
Trigger: store 0 is down, and store 1 restarts on its own folder. With CONTROL=1 it does not restart.
Cause: a store that starts needs both peers, since it cannot tell whether its disk was rolled back.
"""
from lib.case import until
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
    goes_on = until(lambda: stores.saved() > before + 40, 25)
    return bool(goes_on), f"expected saving to go on from {before} steps; {stores.saved()} can be read"


main(case)
