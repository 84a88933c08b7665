#!/usr/bin/python3
"""Once the stores have been replaced under a hand-started run, the death of its root stops saving for good.

The other aggregator was at work all along, but still calls the first addresses, and logs nothing. So do the agents,
whose sealed rows reach no store. It does not help that the cluster file has the new addresses.

Promises: runs go on while stores are replaced (docs/stores.md); after one aggregator fails, a block is saved within 5 s
    (docs/cluster.md).
Trigger: the three stores are replaced one after another, the cluster file is brought up to date, and the root is
    killed. With CONTROL=1 store 2 is not replaced. Two replacements are enough if store 2 is down by then.
Cause: an idle Proposer (src/store/proposer.cc) learns no address, and the plan carries none. Sealing and
    KeepingAggregator each have a Directory of their own, which learns only from answers about segments.
"""

import json
import time

from lib.by_hand import Job
from lib.replacing import replace_in_turn
from lib.stores import CONTROL, Stores, main, wait_until


def edit(path, **entries):
    with open(path) as file:
        cluster = json.load(file) | entries
    with open(path, "w") as file:
        json.dump(cluster, file)


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    edit(job.file, aggregators=[laggard.address(), laggard.address()])
    job.start(100000, pause_us=20000)
    wait_until(stores.saved, 30, "saved steps")
    laggard.start("aggregator", "--cluster", job.file, "--index", 1, *job.flags, log="a/standby.txt")
    wait_until(lambda: "2 of 2 at work" in laggard("status", "--cluster", job.file).stdout, 40, "two aggregators")
    moved = replace_in_turn(stores, *range(2 if CONTROL else 3))
    edit(job.file, stores=moved.addresses)
    early = moved.saved()
    wait_until(lambda: moved.saved() > early + 16, 20, "steps on the new stores")
    job.aggregator.kill()
    time.sleep(1)
    before = moved.saved()
    right = wait_until(lambda: moved.saved() > before, 20)
    print(laggard("status", "--cluster", job.file).stdout)
    return bool(right), f"expected more than {before} saved steps within 20 s of the root's death; came {moved.saved()}"


main(case)
