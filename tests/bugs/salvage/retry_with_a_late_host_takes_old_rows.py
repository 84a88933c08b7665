#!/usr/bin/python3
"""A retry with the very same cluster file is saved with one host's rows of the attempt before it.

Promises: every value is within its bound and the ten slowest are exact (the brief).
Trigger: in a first attempt no aggregator starts, and only one host's agent. In the retry that very agent starts only
    once a step is saved, or after 30 s. With CONTROL=1 there is no first attempt.
Cause: that segment has no identity, and no live ring claims its rank. A host of the retry that had left early would
    have written the same.
"""
from pathlib import Path

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 100


def case(laggard):
    stores = Stores(laggard)
    attempt, job = Job(stores, "a"), Job(stores, "b")
    Path(attempt.file).write_text(Path(job.file).read_text())

    def start_agent(rings):
        return laggard.start("agent", "--cluster", job.file, "--rings", rings, "--host", rings[2:], log=f"{rings}.txt")

    for rings in ("a/h0", "a/h1", "b/h0", "b/h1"):
        Path(rings).mkdir(mode=0o700)
    if not CONTROL:
        agent = start_agent("a/h1")
        attempt.start_ranks(STEPS, base_ms=9)
        attempt.await_ranks()
        wait_until(lambda: "is on two stores" in Path("a/h1.txt").read_text(), 60, "sealed rows")
        agent.kill()
    start_agent("b/h0")
    job.start_ranks(STEPS)
    job.start_aggregator()
    wait_until(stores.saved, 30)
    start_agent("b/h1")
    wait_until(lambda: job.aggregator.poll() is not None, 60, "the run's end")
    work = work_of(laggard, "tide", "--cluster", stores.file)
    own = sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())
    return own == len(work) == STEPS, f"expected {STEPS} steps of this job; came {own}, and {len(work) - own} others"


main(case)
