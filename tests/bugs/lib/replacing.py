"""Replacing long-lived stores, as docs/stores.md says."""

import copy
import json
import os
import shutil
import time

from lib.stores import Stores, wait_until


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


def replace_between_launches(laggard, count, first=lambda: None):
    """So many stores are replaced after `first` was called. Right if they get the second launch."""
    stores, steps = Stores(laggard), 50
    launch = f"{laggard.build_program()} 2 {steps} -1 5"
    stores.start_job(["sh", "-c", f"{launch}; while [ ! -e next ]; do sleep 0.1; done; {launch}"])
    wait_until(lambda: stores.listing("run").get("tide", {}).get("state") == "ended", 30, "the first launch's end")
    time.sleep(6)  # Until its roles have gone.
    first()
    moved = replace_in_turn(stores, *range(count))
    shutil.copy(moved.file, stores.file)
    open("a/next", "w").close()
    wait_until(lambda: moved.saved("tide.launch2") == steps, 20)
    print(open("a/run.txt").read())
    saved = moved.saved("tide.launch2")
    return saved == steps, f"expected the second launch's {steps} steps on the stores; came {saved}"
