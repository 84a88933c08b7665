#!/usr/bin/python3
"""`close` of release 1.3 ends a run of format 4 without the rows that its hosts sealed, and no later `close` gets them.

Every reader of 1.3 refuses that run by its format, but `close` exits with 0. The trace has no gap and no mark. This
release's `close` then says that the run had ended, though the stores still hold the segments of all ranks.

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
    first = (laggard if CONTROL else Laggard(os.environ["LAGGARD_1_3"]))("close", "tide", "--cluster", stores.file)
    stores("close", "tide", "--out", "tide.lag", must=True)
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == STEPS, (f"expected {STEPS} steps in the file; came {saved}, after a first `close` that exited with "
                            f"{first.returncode} and said {first.stdout + first.stderr!r}")


main(case)
