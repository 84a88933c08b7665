#!/usr/bin/python3
"""After two stores have been replaced, at any time, changing the secret as documented leaves all three
`recovering`.

Trigger: replace store 1, wait, replace store 2, wait. Later: stop all, write a new secret, remove each `roster`,
and start each store with its usual command. The cluster file is kept up to date. With CONTROL=1 only one was
replaced.
"""
import json
import os

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 40, "tide.lag")
    commands = {index: ((), stores.folder(index)) for index in range(3)}
    for index in [1] if CONTROL else [1, 2]:
        old, stores.addresses[index] = stores.processes[index], laggard.address()
        commands[index] = (("--replace-at", stores.addresses[index]), f"spare{index}")
        stores.start(index, *commands[index][0], data=commands[index][1])
        wait_until(lambda: old.poll() is not None and stores.level(), 20, "the replacement")
        json.dump({"secret_file": "cluster.json.secret", "stores": stores.addresses}, open(stores.file, "w"))
    stores.stop()
    open(stores.file + ".secret", "w").write(os.urandom(32).hex() + "\n")
    for index, (flags, folder) in commands.items():
        os.remove(f"{folder}/roster")
        stores.start(index, *flags, data=folder)
    wait_until(stores.level, 20)
    print(stores("runs").stdout)
    states = stores.states()
    return states == ["serving"] * 3, f"expected three serving stores within 20 s; came {states}"


main(case)
