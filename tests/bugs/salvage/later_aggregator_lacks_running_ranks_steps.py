#!/usr/bin/python3
"""Hosts whose ranks still run are taken back in an outage, and a later aggregator saves none of their steps.

Promises: on SIGTERM an agent's whole steps are saved (docs/cluster.md).
Trigger: the aggregator is killed before the agents get SIGTERM. With CONTROL=1 it is killed after they have gone.
Cause: an agent sealed only processes that had ended, and an aggregator read only those.
"""
import time

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

# Of the 1,000 that the ranks have time for.
FURTHER_STEPS = 300


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(100000)
    wait_until(stores.saved, 30, "saved steps")
    if not CONTROL:
        job.aggregator.kill()
    wanted = stores.saved() + FURTHER_STEPS
    time.sleep(10)
    job.give_hosts_back()
    job.kill()
    job.start_aggregator()
    came = wait_until(lambda: stores.saved() >= wanted, 60)
    work = work_of(laggard, "tide", "--cluster", stores.file)
    own = sum(work.get(step) == {0: 5_000_000 + step, 1: 5_001_000 + step} for step in range(wanted))
    return bool(came) and own == wanted, f"expected the first {wanted} steps; came {own}"


main(case)
