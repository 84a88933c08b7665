#!/usr/bin/python3
"""All of a job's rows are sealed on the stores before its aggregator starts. `status` says only that no process has
started recording, and nothing of the rows or of how to save them.

Trigger: the agents have left when the aggregator starts. With CONTROL=1 no aggregator starts.
Cause: `status` knew only the run's log and its root.
"""
from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start_agents()
    job.start_ranks(20)
    job.await_ranks()
    wait_until(job.are_rows_on_stores, 40, "sealed rows")
    job.give_hosts_back()
    if not CONTROL:
        job.start_aggregator()
        wait_until(lambda: "none has started" in laggard("status", "--cluster", job.file).stdout, 30, "a root")
    said = laggard("status", "--cluster", job.file).stdout
    return "2 segments" in said and "laggard close" in said, f"expected word of 2 segments; came {said!r}"


main(case)
