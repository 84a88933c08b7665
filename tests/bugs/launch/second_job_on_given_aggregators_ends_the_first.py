#!/usr/bin/python3
"""A job runs under `laggard run`, with a cluster file that names its aggregator and its run. A short second job is
started with the same command. Its end ends the first job's run, whose later steps are neither saved nor gaps. The
second `run` writes the first job's steps as its own trace, and nothing warns.

Promise: a second job under a live run's name is not saved, and the root logs an error (docs/cluster.md).
Trigger: the second job has the same cluster file. With CONTROL=1 it has one with only the stores, and the same name.
Cause: with given aggregators a job has no identity, and the root ends its run for whoever asks.
"""
from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 2500


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    roles = Job(stores, "roles")
    roles.start_aggregator()

    def start(folder, cluster, steps, base_ms):
        flags = ["--cluster", cluster, "--run", "tide", "--out", "tide.lag"]
        return laggard.start_job(folder, flags, [program, 2, steps, -1, base_ms], block_steps=None)

    first = start("first", roles.file, STEPS, 5)
    wait_until(stores.saved, 20, "saved steps")
    second = start("second", stores.file if CONTROL else roles.file, 50, 9)
    first.wait(50)
    second.wait(50)

    def steps_of_the_first(trace):
        return sum(work[0] == 5_000_000 + step for step, work in work_of(laggard, trace).items())

    own, foreign = steps_of_the_first("first/tide.lag"), steps_of_the_first("second/tide.lag")
    said = [line for line in open("first/run.txt") if line.startswith("laggard:")]
    return (own, foreign) == (STEPS, 0), (
        f"expected the first job's {STEPS} steps in its trace, and none in the other's; came {own} and {foreign}. "
        f"Its `run` said {said}")


main(case)
