#!/usr/bin/python3
"""An aggregator that is started by hand under the name of a live `laggard run` takes that run, and keeps it.

Trigger: `laggard run --cluster --run tide` on long-lived stores. A second job starts its roles by hand, also as
`tide`. The first job's aggregator is then paused for 3 s, or killed.
CONTROL=1 starts no second job.
"""
import os
import signal
import time

from lib.stores import CONTROL, Stores, main, roles, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100000, -1, 5])
    wait_until(stores.saved, 30, "saved steps")
    own = roles("aggregator")
    if not CONTROL:
        laggard.start(
            "aggregator",
            "--cluster",
            stores.file,
            "--run",
            "tide",
            "--aggregators",
            laggard.address(),
            "--index",
            0,
            log="second.txt",
        )
    time.sleep(2)
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in own:
            os.kill(pid, number)
        time.sleep(3)
    before = stores.saved()
    goes_on = wait_until(lambda: stores.saved() > before, 25)
    if not CONTROL:
        print(open("second.txt").read())
    print(open("a/run.txt").read())
    return bool(goes_on), f"expected the first job to save again within 28 s; it went from {before} to {stores.saved()}"


main(case)
