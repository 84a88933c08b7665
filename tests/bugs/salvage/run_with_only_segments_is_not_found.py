#!/usr/bin/python3
"""All of a run's rows are sealed on the stores before its first record. `runs` does not list it. Once its cluster file
names another aggregator, `close` says that the stores have "the rows of only 0 of 0 ranks".

Promises: `runs` lists what the stores hold, and `close` saves such a run (docs/stores.md).
Trigger: the aggregator never starts, and is then moved. With CONTROL=1 it is not moved, and `runs` is not asked.
Cause: `runs` listed only logs, and `close` counted the rows after it had left out those of other cluster files.
"""
import json
from pathlib import Path

from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 50


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start_agents()
    job.start_ranks(STEPS)
    job.await_ranks()
    wait_until(job.are_rows_on_stores, 60, "sealed rows")
    job.give_hosts_back()
    if not CONTROL:
        if not wait_until(lambda: stores.listing("run").get("tide", {}).get("state") == "unfinished", 10):
            return False, f"expected `runs` to list tide; came {stores('runs')}"
        file = Path(job.file)
        file.write_text(json.dumps({**json.loads(file.read_text()), "aggregators": [laggard.address()]}))
        if "sealed for another cluster file" not in (done := laggard("close", "--cluster", file)).stderr:
            return False, f"expected `close` to name the cause; came {done}"
    done = stores("close", "tide", "--out", "tide.lag")
    return len(laggard.saved_steps("tide.lag")) == STEPS, f"expected {STEPS} steps; `close` said {done.stdout!r}"


main(case)
