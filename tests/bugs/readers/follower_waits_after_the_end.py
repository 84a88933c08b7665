#!/usr/bin/python3
"""`--follow --steps N-` does not exit when the run ends before step N: it takes that for an outage, for 30 minutes.

Trigger: `windows tide --follow --steps 500-` on long-lived stores, while the run is live; it ends after 100 steps,
as when a job crashes early. CONTROL=1 follows from step 80.
"""
import time

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    program = laggard.build_program()
    stores = Stores(laggard)
    job = laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 2, 100, 40, 5])
    wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 30, "saved steps")
    follower = laggard.start(
        "windows",
        "tide",
        "--cluster",
        stores.file,
        "--follow",
        "--steps",
        "80-" if CONTROL else "500-",
        log="follower.txt",
    )
    wait_until(lambda: "Steps" in open("follower.txt").read(), 20, "the follower's heading")
    time.sleep(1)
    open("a/go", "w").close()
    job.wait(60)
    wait_until(lambda: stores.listing("run")["tide"]["state"] == "ended", 20, "the run's end")
    exited = wait_until(lambda: follower.poll() is not None, 15)
    said = open("follower.txt").read().splitlines()[-1]
    return bool(exited), f"expected the follower to exit; 15 s after the end its status is {follower.poll()}: {said}"


main(case)
