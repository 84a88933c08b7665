#!/usr/bin/python3
"""A new run is saved with an earlier attempt's rows from the stores, and ended at once. Its own ranks are not traced.

`runs` lists no run of that name, and the new job shares no folder with the earlier one, so nothing shows that the name
is spoilt. The trace is `finished` and has no mark. The known issue of rows on disk needs the same folder; this does
not.

Promises: every value is within its bound and the ten slowest are exact (the brief).
Trigger: the aggregator of a first attempt never starts. Its ranks finish, and its agents are stopped. The job is then
    started properly, in a new folder. With CONTROL=1 the first attempt has another name.
Cause: an aggregator took a segment without an identity for any run of that name, and its ranks reached the leaf
    first.
"""

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job, work_of

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    attempt, job = Job(stores, "a", run="other" if CONTROL else "tide"), Job(stores, "b", flags=())
    attempt.start_agents()
    attempt.start_ranks(300, base_ms=9)
    attempt.await_ranks()
    attempt.give_hosts_back()
    if not attempt.are_rows_on_stores():
        raise SetUpFailed("no rows were sealed")
    if "tide" in stores.listing("run"):
        return True, "expected the name to be free or listed; came listed"
    job.start(STEPS)
    job.await_ranks()
    wait_until(lambda: job.aggregator.poll() is not None, 20)
    work = work_of(laggard, "tide", "--cluster", stores.file)
    own = sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())
    return own == len(work) == STEPS, (
        f"expected {STEPS} steps of this job; came {own}, and {len(work) - own} with the earlier attempt's values")


main(case)
