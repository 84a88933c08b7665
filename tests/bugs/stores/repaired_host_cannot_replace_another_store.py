#!/usr/bin/python3
"""A host whose store was replaced cannot later replace another store, with the cluster file that all others use.

Promise: the old cluster file keeps working while one of its addresses does (docs/stores.md).
Trigger: store 2 moves to a spare. Store 0 is then replaced at store 2's first address, where nothing runs any more.
    With CONTROL=1 it is replaced at a new address.
Cause: --replace-at was put among the file's addresses, and Directory refused two equal ones before any peer could say
    that the other was out of date.
"""

from lib.replacing import replace_in_turn
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 80, "tide.lag")
    replace_in_turn(stores, 2)
    stores.stop(0)
    stores.start(0, "--replace-at", laggard.address() if CONTROL else stores.addresses[2], data="spare0")
    wait_until(lambda: stores.processes[0].poll() is not None or stores.level(), 20)
    print(open("cluster0.txt").read())
    return stores.level(), f"expected three serving stores; came {stores.states()}"


main(case)
