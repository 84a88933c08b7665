#!/usr/bin/python3
"""Just after an outage of the stores, `runs` calls live jobs `unfinished`, and `close` ends them for good.

Their aggregators, agents and ranks never failed. The roles then exit with 0, and no later step is saved or is a gap.

Promises: `close` refuses a run that is being recorded (docs/stores.md); an outage shorter than the rings costs no data
    (docs/cluster.md).
Trigger: the stores are stopped for 12 s, as for removing a run. As soon as `runs` succeeds, a script closes the runs
    that it lists as unfinished. With CONTROL=1 it first waits for 5 s.
Cause: stores keep leases in memory and give a returning root no time, while that asks only once a second by then
    (src/store/quorum.cc, src/net/link.cc). TakenLog campaigns at once, and wins.
"""

import time

from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, until, wait_until

RUNS = [f"tide{number}" for number in range(6)]


def case(laggard):
    stores = Stores(laggard)
    for run in RUNS:
        Job(stores, run, run).start(100000, pause_us=50000)
    wait_until(lambda: all(map(stores.saved, RUNS)), 30, "saved steps")
    for outage in (12, 12.3, 12.6):
        stores.stop()
        time.sleep(outage)
        for index in range(3):
            stores.start(index)
        until(lambda: stores("runs").returncode == 0, 20, pause=0.01)
        time.sleep(5 * CONTROL)
        unfinished = [run for run, listed in stores.listing("run").items() if listed["state"] == "unfinished"]
        for closer in [laggard.start("close", run, "--cluster", stores.file, log="close.txt") for run in unfinished]:
            closer.wait(60)
        ended = [run for run, listed in stores.listing("run").items() if listed["state"] == "ended"]
        if ended or CONTROL:
            break
    return not ended, f"expected all live runs to go on; these were ended: {ended}"


main(case)
