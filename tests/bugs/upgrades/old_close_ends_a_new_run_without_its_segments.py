#!/usr/bin/python3
"""The previous release's `close` must not cost a newer run the rows that its hosts sealed.

It may refuse the run, save those rows, or end it without them. Either way this release's `close --out` then gets them
all. Release 1.3 ended such a run without them, and the next `close` only said that it had ended.

Promises: once a host has been given back, no failure of an aggregator loses its rows (docs/cluster.md), and `close`
    saves segments that cover all ranks (docs/stores.md). After an end that `close` made, the segments stay so that
    they may still go into a file (docs/spec/segments.md).
Trigger: the aggregator is killed, the hosts are given back, and the run is closed from a host that has not been
    upgraded. With CONTROL=1 this release closes it.
Cause: `close` never looked for segments once the log had an end, even one that `close` had made.
"""

import os

from lib.stores import CONTROL, Laggard, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores() or stores.saved() == STEPS:
        raise SetUpFailed("no rows were sealed")
    closer = laggard if CONTROL else Laggard(os.environ["LAGGARD_PREVIOUS"])
    first = closer("close", "tide", "--cluster", stores.file)
    stores("close", "tide", "--out", "tide.lag", must=True)
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == STEPS, (f"expected {STEPS} steps in the file; came {saved}, after a first `close` that exited with "
                            f"{first.returncode} and said {first.stdout + first.stderr!r}")


main(case)
