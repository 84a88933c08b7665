#!/usr/bin/python3
"""One bad bit in a segment makes `close --data` leave out every sealed step of every rank, with status 0 and no word.

The trace has no gap and no mark, so nothing tells the operator that the third folder would give it whole. With
`--rows NOWHERE --if-any` the same folders give all steps but one, a warning and status 1.

Promises: a damaged piece makes a gap of its own step (docs/spec/segments.md). No window is lost silently (the brief).
Trigger: the aggregator is killed, and the hosts are given back while store 2 is down. One bit of store 0's copy
    flips, and the run is closed from the folders of stores 0 and 2. CONTROL=1 flips no bit.
Cause: `close` used the segments only if no copy was in doubt, and dropped the doubt.
"""

import glob

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job, flip_a_bit

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    stores.stop(2)
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores() or stores.saved() == STEPS:
        raise SetUpFailed("no rows were sealed")
    stores.stop(0, 1)
    if not CONTROL:
        flip_a_bit(glob.glob("cluster0/segments/tide@*")[0])
    done = laggard("close", "tide", "--data", "cluster0", "--data", "cluster2", "--out", "tide.lag")
    saved = len(laggard.saved_steps("tide.lag"))
    return saved >= STEPS - 1, (f"expected at least {STEPS - 1} saved steps; came {saved}, and `close` exited with "
                                f"{done.returncode} and warned {done.stderr!r}")


main(case)
