#!/usr/bin/python3
"""Only one of two hosts has sealed its rows. `close --rows DIR --if-any`, which `run` prints if it has seen no kept
rows, ends the run for good after its saved steps, with no warning and no mark.

Promise: if only some ranks have segments, `close` marks that the run lacks rows, and warns (docs/stores.md).
Trigger: `--rows DIR --if-any`, with nothing in DIR. With CONTROL=1 those flags are left out.
Cause: `Completer::end_on_stores` calls `close_run` with no `GoOn` there, so the end never hears of the segments.
"""
from lib.by_hand import Job
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 500


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 20, "saved steps")
    job.aggregator.kill()
    job.agents[1].kill()
    job.await_ranks()
    job.give_hosts_back()
    if job.agents[0].returncode or stores.saved() == STEPS:
        raise SetUpFailed("the first host sealed nothing")

    done = stores("close", "tide", *([] if CONTROL else ["--rows", "none", "--if-any"]), "--out", "tide.lag")
    state = [line for line in laggard("info", "tide.lag").stdout.splitlines() if line.startswith("State")]
    return "warning" in done.stderr and "without some hosts' last rows" in str(state), (
        f"expected a warning and a mark, with {stores.saved()} of {STEPS} steps; came {done.stderr!r} and {state}")


main(case)
