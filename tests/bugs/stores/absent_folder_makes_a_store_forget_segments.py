#!/usr/bin/python3
"""The stores' folders are away while `close` asks for a run's segments, and the stores forget those for good.

Promise: `close` ends nothing without rows that it could not read, and a second try completes it (docs/stores.md).
Trigger: the folders are renamed during the first `close`. With CONTROL=1 they stay.
Cause: a store took a segment for removed as soon as its path led nowhere.
"""
import os

from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 30


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start_agents()
    job.start_ranks(STEPS)
    job.await_ranks()
    wait_until(job.are_rows_on_stores, 40, "sealed rows")
    job.give_hosts_back()
    folders = [] if CONTROL else [stores.folder(index) for index in range(3)]
    for folder in folders:
        os.rename(folder, f"{folder}.away")
    stores("close", "tide")
    for folder in folders:
        os.rename(f"{folder}.away", folder)
    done = stores("close", "tide")
    return stores.saved() == STEPS, f"expected {STEPS} steps at the second try; came {stores.saved()}, {done.stderr!r}"


main(case)
