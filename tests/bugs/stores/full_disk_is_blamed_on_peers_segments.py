#!/usr/bin/python3
"""A store whose disk has no room for a segment stays `recovering` for good after a restart, and never says why.

`runs` says that it waits for "its peers' segments", and its log has no word of the disk. The segments are those of a
run that was closed, which stay for ever and are in none of the sizes that `runs` shows.

Promises: if a disk is full or fails to write, `runs` shows the error (docs/stores.md).
Trigger: a run loses its aggregator and a host, its other host is given back, and it is closed. Store 2 has room for
    the log but not for that host's segment, and is restarted. With CONTROL=1 it has room for both.
Cause: the error of a segment's write was dropped, and the store tried again for ever.
"""

import resource

from lib.stores import CONTROL, Stores, main, wait_until
from lib.by_hand import Job

ROOM = 10**9 if CONTROL else 16384


def case(laggard):
    stores = Stores(laggard, start=False)
    small = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (ROOM, ROOM))}
    for index in range(3):
        stores.start(index, **small if index == 2 else {})
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a", flags=())
    job.start(1200, pause_us=5000)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.agents[1].kill()
    job.await_ranks()
    job.give_hosts_back()
    stores("close", "tide", must=True)
    wait_until(stores.level, 20, "three copies of the log")
    stores.stop(2)
    stores.start(2, **small)

    def is_right():
        store = stores.listing("store")[2]
        return store["state"] == "serving" or "File too large" in store["problem"]

    right, store = wait_until(is_right, 30), stores.listing("store")[2]
    print(open("cluster2.txt").read())
    return bool(right), f"expected a serving store or the disk's error; came {store['state']}, {store['problem']!r}"


main(case)
