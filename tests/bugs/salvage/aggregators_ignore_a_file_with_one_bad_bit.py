#!/usr/bin/python3
"""One bad bit in a host's file of rows makes all later steps of the run a gap, and the aggregator logs no warning.

The aggregator passes the file over, gives up on that rank and ends the run. `close --rows` then takes no more rows.

Promises: a damaged piece makes a gap of its own step (docs/spec/segments.md). A run whose rows went to `--rows`
    completes by itself once the stores are back (docs/cluster.md).
Trigger: the hosts are given back while the stores and the aggregator are down, and one bit of a file flips. The
    deadline is 10 s, where it is 900 s by default. CONTROL=1 flips no bit.
Cause: an aggregator refused a whole file for any damaged piece, and logged that only for debugging.
"""

import glob

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job, flip_a_bit

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=("--block-steps", 8, "--deadline-seconds", 10))
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    stores.stop()
    job.await_ranks()
    job.give_hosts_back()
    if len(files := glob.glob("a/tide.rows/*")) != 2:
        raise SetUpFailed("the rows did not go to disk")
    if not CONTROL:
        flip_a_bit(files[0])
    stores.start_all()
    job.start_aggregator()
    wait_until(lambda: job.aggregator.poll() is not None, 40)
    job.kill()
    done = stores("close", "tide", "--rows", "a/tide.rows", "--out", "tide.lag")
    print(done.stdout, done.stderr, *(line for line in open("a/aggregator.txt") if " info: " not in line))
    saved = len(laggard.saved_steps("tide.lag"))
    return saved >= STEPS - 1, f"expected at least {STEPS - 1} saved steps; came {saved}"


main(case)
