#!/usr/bin/python3
"""A retry with the very same cluster file is saved with the rows of the attempt before it.

Promises: every value is within its bound and the ten slowest are exact (the brief).
Trigger: the aggregator of a first attempt never starts. In the retry, one host's agent starts only once the aggregator
    has read that host's old segment. With CONTROL=1 there is no first attempt.
Cause: an aggregator took a segment without an identity for any run of that name.
"""
from pathlib import Path

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    attempt, job = Job(stores, "a"), Job(stores, "b", flags=())
    Path(attempt.file).write_text(Path(job.file).read_text())
    if not CONTROL:
        attempt.start_agents()
        attempt.start_ranks(300, base_ms=9)
        attempt.await_ranks()
        wait_until(attempt.are_rows_on_stores, 30, "sealed rows")
        attempt.give_hosts_back()
    job.start_agents()
    job.agents[1].kill()
    job.start_ranks(STEPS)
    job.start_aggregator()
    log = Path("b/aggregator.txt")
    wait_until(lambda: CONTROL or "reads segment 1-1-" in log.read_text(), 30, "the old segment to be read")
    laggard.start("agent", "--cluster", job.file, "--rings", "b/h1", "--host", "h1", log="b/late.txt")
    job.await_ranks()
    wait_until(lambda: job.aggregator.poll() is not None, 60, "the run's end")
    work = work_of(laggard, "tide", "--cluster", stores.file)
    own = sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())
    return own == len(work) == STEPS, f"expected {STEPS} steps of this job; came {own}, and {len(work) - own} others"


main(case)
