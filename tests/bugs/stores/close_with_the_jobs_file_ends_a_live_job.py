#!/usr/bin/python3
"""Just after an outage of the stores, `close` with a job's own cluster file still ends that live job for good.

Promises: O1 (`close` refuses a live root), T3 (an outage shorter than the rings costs no data).
Trigger: the stores are stopped for 12 s, and `close` is given WORK/cluster.json. CONTROL=1 gives it the stores' file.
Cause: any `close` whose cluster file had the run's identity skipped the wait for its root to return.
"""
import time

from lib.stores import CONTROL, Stores, main, until, wait_until

RUNS = [f"tide{number}" for number in range(6)]


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    for run in RUNS:
        laggard.start_job(run, ["--cluster", stores.file, "--run", run, "--work-dir", "WORK"],
                          [program, 1, 99999, -1, 5])
    wait_until(lambda: all(map(stores.saved, RUNS)), 30, "saved steps")
    for outage in (12, 12.3, 12.6):
        stores.stop()
        time.sleep(outage)
        for index in range(3):
            stores.start(index)
        until(lambda: stores("runs").returncode == 0, 20, pause=0.01)
        files = {run: stores.file if CONTROL else f"{run}/WORK/cluster.json" for run in RUNS}
        closers = [laggard.start("close", run, "--cluster", files[run], log="close.txt") for run in RUNS]
        until(lambda: all(closer.poll() is not None for closer in closers), 15)
        ended = [run for run, listed in stores.listing("run").items() if listed["state"] == "ended"]
        if ended or CONTROL:
            break
    print(open("close.txt").read())
    return not ended, f"expected all live runs to go on; these were ended: {ended}"


main(case)
