#!/usr/bin/python3
"""`close` ends a run for good without any of its sealed rows, though a serving store has sound copies of them all.

It exits with 0 and warns of nothing, and the trace has no gap and no mark.

Promises: once a host has been given back, no failure of one store loses its rows (docs/cluster.md). If the segments
    cover all ranks, `close` saves them (docs/stores.md).
Trigger: the aggregator is killed. Store 2 cannot write while the hosts are given back, so stores 0 and 1 take their
    rows. One bit of store 0's copy then flips, and store 1 is the last to answer `close`. CONTROL=1 flips no bit.
Cause: fetch_segments asked only those of the first two stores to answer that had listed the segment.
"""

import glob

from lib.faults import thin_link_to, write_view
from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, wait_until
from lib.by_hand import Job, flip_a_bit

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    fill_disk(stores.processes[2].pid)
    job.await_ranks()
    job.give_hosts_back()
    fill_disk(stores.processes[2].pid, full=False)
    wait_until(stores.level, 20, "three serving stores")
    if not job.are_rows_on_stores() or stores.saved() == STEPS:
        raise SetUpFailed("no rows were sealed")
    if not CONTROL:
        flip_a_bit(glob.glob("cluster0/segments/tide@*")[0])
    view = write_view(stores, stores.addresses[0], thin_link_to(stores.addresses[1], 4000))
    done = laggard("close", "tide", "--cluster", view)
    return stores.saved() == STEPS, (f"expected {STEPS} saved steps; came {stores.saved()}, and `close` exited with "
                                     f"{done.returncode} and warned {done.stderr!r}")


main(case)
