#!/usr/bin/python3
"""A run was closed before its hosts had sealed their rows. Now all of them are on the stores, but
`close --rows DIR --if-any`, which `run` prints, writes a trace without them, with status 0 and no warning.

Promise: if an earlier `close` went without the segments, `close` writes `--out` with them (docs/stores.md).
Trigger: `--rows DIR --if-any`, with nothing in DIR. With CONTROL=1 those flags are left out.
Cause: `Completer::complete` gathers the segments of an ended run only if DIR has rows.
"""
from lib.by_hand import Job
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 500


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 20, "saved steps")
    for role in (job.aggregator, *job.agents):
        role.kill()
    job.await_ranks()
    close = "close", "tide", *([] if CONTROL else ["--rows", "none", "--if-any"]), "--out"
    stores(*close, "early.lag", must=True)
    if stores.saved() == STEPS:
        raise SetUpFailed("all steps were saved")
    job.start_agents()
    wait_until(job.are_rows_on_stores, 40, "sealed rows")
    job.give_hosts_back()

    done = stores(*close, "tide.lag")
    steps = len(laggard.saved_steps("tide.lag"))
    return steps == STEPS, f"expected {STEPS} steps; came {steps}, and {done}"


main(case)
