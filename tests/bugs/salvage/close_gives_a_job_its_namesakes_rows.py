#!/usr/bin/python3
"""`close` makes a trace of an earlier job's rows for a later job of that name, though it is given that job's own file.

No aggregator of either job ever ran. The first job's agents sealed its rows. The second job, with other aggregators,
was killed. `close` with the second job's cluster file ends the run for good with the first one's values, and exits 0.

Promises: B5, L11 (nothing is reused by name).
Trigger: an earlier job of the name. CONTROL=1 has none.
Cause: for a run without a record, `close` took the latest segments of that name, whatever its cluster file said.
"""
from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main


def case(laggard):
    stores = Stores(laggard)
    earlier, job = Job(stores, "a"), Job(stores, "b")
    if not CONTROL:
        earlier.start_agents()
        earlier.start_ranks(100, base_ms=9)
        earlier.await_ranks()
        earlier.give_hosts_back()
    job.start_ranks(200)
    job.await_ranks()
    print(laggard("close", "--cluster", job.file, "--out", "t.lag"))
    foreign = sum(of[0] >= 9_000_000 for of in work_of(laggard, "t.lag").values())
    return not foreign, f"expected no step of the earlier job; came {foreign}"


main(case)
