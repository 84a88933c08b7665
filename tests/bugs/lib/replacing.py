"""Replacing long-lived stores, as docs/stores.md says."""

import copy
import json
import os
import time

from lib.stores import wait_until


def replace_in_turn(stores, *indexes):
    """Each is complete before the next begins. Returns the stores as a file with the new addresses shows them."""
    moved = copy.copy(stores)
    moved.file, moved.addresses = os.path.abspath("moved.json"), list(stores.addresses)
    for index in indexes:
        old = stores.processes[index]
        moved.addresses[index] = stores.laggard.address()
        with open(moved.file, "w") as file:
            json.dump({"secret_file": stores.file + ".secret", "stores": moved.addresses}, file)
        stores.start(index, "--replace-at", moved.addresses[index], data=f"spare{index}")
        old.wait(20)
        wait_until(moved.level, 20, "three serving stores")
        time.sleep(2)  # For running jobs to hear of it.
    return moved
