#!/usr/bin/python3
"""A job of release 1.0 stops saving on these stores when its root goes silent.

Trigger: the root is paused, and nobody calls `runs` or `status`, which would end its lease. With CONTROL=1 the
stores are 1.1's.
"""
import json
import os
import signal
import time

from lib.stores import CONTROL, Laggard, Stores, main, roles, wait_until, words_of


def case(laggard):
    old = Laggard(os.environ["LAGGARD_1_0"])
    stores = Stores(Laggard(os.environ["LAGGARD_1_1"]) if CONTROL else laggard)
    stores.play(20, "--work-dir", "work", laggard=old)
    wait_until(stores.saved, 20, "saved steps")
    root = str(json.loads(old("status", "--cluster", "work/cluster.json", "--json", must=True).stdout)["root"])
    time.sleep(2)
    for pid in roles("aggregator"):
        if words_of(pid)[words_of(pid).index("--index") + 1] == root:
            os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5)
    before = stores.saved()
    resumed = wait_until(lambda: stores.saved() > before, 15)
    return bool(resumed), f"expected saving to resume within 15 s; it {'did' if resumed else 'did not'}"


main(case)
