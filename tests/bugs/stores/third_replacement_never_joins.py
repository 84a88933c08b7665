#!/usr/bin/python3
"""With the first cluster file, the third store's replacement never joins, though that file still works for all
else.

Trigger: move stores 0, 1 and 2 to new hosts in turn, each with the documented command. Old store 2 still serves at
its listed address. With CONTROL=1 the file is brought up to date after each.
"""
import json

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 40, "tide.lag")
    for index in range(3):
        old, stores.addresses[index] = stores.processes[index], laggard.address()
        stores.start(index, "--replace-at", stores.addresses[index], data=f"spare{index}")
        if not wait_until(lambda: old.poll() is not None, 20):
            print(stores("runs").stdout, open(f"cluster{index}.txt").read())
            return False, f"expected each replacement to take over; that of store {index} had not after 20 s"
        if CONTROL or index == 2:
            json.dump({"secret_file": "cluster.json.secret", "stores": stores.addresses}, open(stores.file, "w"))
        wait_until(stores.level, 20, "the replacement to fill")
    return True, "expected each replacement to take over; all did"


main(case)
