#!/usr/bin/python3
"""A rank that finished in steps which two lost disks took along is said to have finished after the last of them.

Trigger: rank 3 finishes after step 99 while store 2 is down, and at step 400 the other two lose their disks. With
CONTROL=1 they keep them.
"""
import json

from lib.stores import CONTROL, PROGRAM, Stores, main, wait_until

FINISH = 100


def case(laggard):
    program = laggard.build_program(source=PROGRAM.replace("step < steps;", f"step < (rank == 3 ? {FINISH} : steps);"))
    stores = Stores(laggard)
    job = stores.start_job([program, 4, 450, 400, 5])
    wait_until(stores.saved, 30, "saved steps")
    stores.stop(2)
    wait_until(lambda: stores.saved() >= 392, 60, "more saved steps")
    stores.stop(0, 1)
    stores.start(2)
    stores.restore(0, 1, onto="cluster" if CONTROL else "empty")
    open("a/go", "w").close()
    job.wait(80)
    [left] = json.loads(laggard("info", "a/tide.lag", "--json", must=True).stdout)["departures"]
    return left.get("earliest_step", left["step"]) <= FINISH <= left["step"], (
        f"expected a departure at step {FINISH}, or in steps around it; came {left}")


main(case)
