#!/usr/bin/python3
"""`close --out` exits with 1 as it fetches a closed run from the one store that is left, if that holds a segment of it.

Promises: S7 (one store serves an ended run), O1 (`close` fetches ended runs).
Trigger: a host was given back before the job was killed and closed. With CONTROL=1 its agent is killed too.
Cause: `close` looked for the segments again, and counted the lack of a second list as damage.
"""
from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(300)
    wait_until(stores.saved, 30, "saved steps")
    for role in (job.aggregator, *job.agents[:2 if CONTROL else 1]):
        role.kill()
    job.await_ranks()
    job.give_hosts_back()
    stores("close", "tide", must=True)
    saved = stores.saved()
    wait_until(stores.level, 20, "three copies")
    stores.stop(0, 1)
    done = stores("close", "tide", "--out", "t.lag")
    came = len(laggard.saved_steps("t.lag"))
    return came == saved and not done.returncode, (
        f"expected {saved} steps and status 0; came {came} and {done.returncode}: {done.stderr.strip()}")


main(case)
