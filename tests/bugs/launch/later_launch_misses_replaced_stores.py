#!/usr/bin/python3
"""A job does not follow stores that are replaced between its launches, or before the first has begun.

The next launch saves nothing, so it is traced only as far as its rings hold. `run` says that two stores "do not
answer, or lost their disks", though all three serve.

Promises: the job follows stores that are replaced (docs/running.md); runs go on meanwhile (docs/stores.md).
Trigger: between two launches the three stores are replaced one after another, and the cluster file is brought up to
    date. With CONTROL=1 store 2 is not replaced. Two replacements are enough if store 2 is down by then.
Cause: only a running launch's watchers asked where the stores were, and `run` read the cluster file once.
"""

import shutil
import time

from lib.replacing import replace_in_turn
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 50


def case(laggard):
    stores = Stores(laggard)
    launch = f"{laggard.build_program()} 2 {STEPS} -1 5"
    stores.start_job(["sh", "-c", f"{launch}; while [ ! -e next ]; do sleep 0.1; done; {launch}"])
    wait_until(lambda: stores.listing("run").get("tide", {}).get("state") == "ended", 30, "the first launch's end")
    time.sleep(6)  # Until its roles have gone.
    moved = replace_in_turn(stores, *range(2 if CONTROL else 3))
    shutil.copy(moved.file, stores.file)
    open("a/next", "w").close()
    wait_until(lambda: moved.saved("tide.launch2") == STEPS, 20)
    print(open("a/run.txt").read())
    saved = moved.saved("tide.launch2")
    return saved == STEPS, f"expected the second launch's {STEPS} steps on the stores; came {saved}"


main(case)
