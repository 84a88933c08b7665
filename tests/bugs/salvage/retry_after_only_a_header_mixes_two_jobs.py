#!/usr/bin/python3
"""A job fails before its first block is saved, and one of its two hosts seals its rows. It is started again with the
same cluster file. The trace has rank 0 of the first job and rank 1 of the second, is `finished`, and has no mark.

Promises: a retry is not saved with the rows of the attempt before it (CHANGELOG.md), and a second job under a run's
name is not saved, and the root logs an error (docs/cluster.md).
Trigger: the first attempt's host 0 is given back. With CONTROL=1 it is lost like the other, and seals nothing.
Cause: the retry's root takes the identity from the header, so the old segment passes for its own at once, and with no
saved step there is no opening that could tell the two launches apart.
"""
import glob
import os

from lib.by_hand import Job, work_of
from lib.case import until
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=())
    job.start(40, base_ms=5, pause_us=200_000)
    wait_until(lambda: '"running_ranks":2' in laggard("status", "--cluster", job.file, "--json").stdout, 20, "ranks")
    wait_until(lambda: stores.listing("run").get("tide", {}).get("records"), 20, "the header")
    for role in (job.aggregator, *job.agents[0 if CONTROL else 1:]):
        role.kill()
    job.await_ranks()
    job.give_hosts_back()
    for path in glob.glob("a/h?/*"):
        os.remove(path)

    job.start(100, base_ms=9)
    job.await_ranks()
    until(lambda: job.aggregator.poll() is not None, 25)
    work = work_of(laggard, "tide", "--cluster", stores.file)
    mixed = [step for step, ranks in work.items() if len({ns // 1_000_000 for ns in ranks.values()}) > 1]
    return not mixed, f"expected no step with the values of both jobs; came {len(mixed)} of {len(work)}"


main(case)
