#!/usr/bin/python3
"""A run was closed before its hosts had sealed their rows. Now all of them are on the stores, which fail to read them
for the moment. `close --out` writes a trace without them, with status 0, no warning and no mark.

Promise: if rows are unread, `close` names the file or the store, and exits with 1 (docs/stores.md, CHANGELOG.md).
Trigger: reads of the folders `segments` fail. With CONTROL=1 they work.
Cause: for a run that is closed, `close_on_stores` asks `has_segments` and not `may_have_segments`.
"""
from lib.by_hand import Job
from lib.faults import BAD_SECTORS, preloading, spoil_sector
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 500


def case(laggard):
    stores, disk = Stores(laggard, start=False), preloading(BAD_SECTORS, BAD_FILE="/segments/tide@")
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 20, "saved steps")
    for role in (job.aggregator, *job.agents):
        role.kill()
    job.await_ranks()
    stores("close", "tide", must=True)
    if stores.saved() == STEPS:
        raise SetUpFailed("all steps were saved")
    job.start_agents()
    wait_until(job.are_rows_on_stores, 40, "sealed rows")
    job.give_hosts_back()
    if not CONTROL:
        spoil_sector(None, 0, reads_as_zeros=False)

    done = stores("close", "tide", "--out", "tide.lag")
    steps = len(laggard.saved_steps("tide.lag"))
    return steps == STEPS or done.returncode == 1, f"expected {STEPS} steps or status 1; came {steps}, and {done}"


main(case)
