#!/usr/bin/python3
"""All of a run's rows are sealed on the stores before its first record, and `runs` lists it. `laggard run` takes that
name for a free one, and once it has ended the stores delete the first run's rows.

Promises: a taken name becomes NAME.2 (docs/running.md), stores never delete a run (docs/stores.md), and a second job
of the same name cannot displace a run's segments (CHANGELOG.md).
Trigger: the first job's aggregator never starts, and a later job has the same `--run`. With CONTROL=1 it has another.
Cause: `reserve_name` knows only logs and promises, and `SegmentShelf::sweep` drops segments by the run's name alone.
"""
import glob

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 200


def case(laggard):
    stores = Stores(laggard)
    first = Job(stores, "first")
    first.start_agents()
    first.start_ranks(STEPS, base_ms=5, pause_us=1000)
    first.await_ranks()
    wait_until(first.are_rows_on_stores, 40, "sealed rows")
    first.give_hosts_back()
    wait_until(lambda: "tide" in stores.listing("run"), 10, "the run in the list")

    flags = ["--cluster", stores.file, "--run", "other" if CONTROL else "tide", "--out", "later.lag"]
    laggard.start_job("later", flags, [laggard.build_program(), 2, 50, -1, 9]).wait(40)
    stores.stop()  # An idle store sweeps only when it next wakes.
    stores.start_all()

    done = stores("close", "tide", "--out", "tide.lag")
    own = [step for step, work in work_of(laggard, "tide.lag").items() if work[0] == 5_000_000 + step]
    return len(own) == STEPS, (
        f"expected the first run's {STEPS} steps; came {len(own)}. The stores have the runs "
        f"{list(stores.listing('run'))} and {len(glob.glob('cluster?/segments/*'))} segments, and `close` said "
        f"{done.stdout!r}")


main(case)
