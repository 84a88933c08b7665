#!/usr/bin/python3
"""A run whose rows are all sealed on the stores gets no trace, if its aggregator died before the first record.

The agents log that their segments are on two stores, write nothing to `--rows`, and exit. `runs` then says "No runs",
an aggregator that is started again waits for ever, and `close` says that the stores hold nothing of the run, with
`--cluster`, `--data` or `--rows --if-any`.

Promises: a host may be taken once its agent has exited, and the aggregators read its rows from the stores
    (docs/cluster.md). If the segments cover all ranks, `close` saves them (docs/stores.md).
Trigger: the run's one aggregator is killed before the ranks begin, and is started again after the hosts were given
    back. With CONTROL=1 it is killed just after they have begun.
Cause: each form of `close` refused a run without records before it looked for segments.
"""

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job

STEPS = 300


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=())
    job.start_aggregator()
    job.start_agents()
    wait_until(lambda: "now the root" in open("a/aggregator.txt").read(), 20, "a root")
    if not CONTROL:
        job.aggregator.kill()
    job.start_ranks(STEPS, pause_us=20000)
    if CONTROL:
        wait_until(lambda: stores.listing("run"), 20, "the first record")
        job.aggregator.kill()
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores():
        raise SetUpFailed("no rows were sealed")
    job.start_aggregator()
    wait_until(lambda: job.aggregator.poll() is not None, 20)
    job.kill()
    done = stores("close", "tide", "--out", "tide.lag")
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved}, and `close` said {done.stdout + done.stderr!r}"


main(case)
