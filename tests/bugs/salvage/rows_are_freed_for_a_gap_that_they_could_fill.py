#!/usr/bin/python3
"""A root gives up on a host whose agent is away, and ends the run. The stores then drop the other host's rows, and the
agent that returns exits with 0 and hands nothing over. Every row still existed, yet no trace can have them.

Promise: a node that is cut off costs time, not data (README.md).
Trigger: the agent returns only after the run's end. With CONTROL=1 it returns at once. The deadline only shortens the
    wait.
Cause: rings and segments went once their steps were settled, also as a `missing` gap.
"""
from lib.by_hand import Job, work_of
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 40


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=("--block-steps", 8, "--deadline-seconds", 15))
    job.start(STEPS, pause_us=150000)
    wait_until(stores.saved, 30, "saved steps")
    job.agents[1].kill()
    job.await_ranks()
    if not CONTROL:
        wait_until(lambda: job.aggregator.poll() is not None, 90, "the run's end")
        if stores.saved() == STEPS:
            raise SetUpFailed("the root gave nothing up")
    agent = laggard.start("agent", "--cluster", job.file, "--rings", "a/h1", "--host", "h1", log="a/again.txt")
    wait_until(lambda: agent.poll() is not None and job.aggregator.poll() is not None, 60, "the roles' exit")
    done = stores("close", "tide", "--out", "tide.lag")
    work = work_of(laggard, "tide.lag")
    true = sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())
    return true == STEPS and not laggard("verify", "tide.lag").returncode, (
        f"expected {STEPS} true steps; came {true}, and `close` said {done.stdout + done.stderr!r}")


main(case)
