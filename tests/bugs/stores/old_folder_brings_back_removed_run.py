#!/usr/bin/python3
"""One store restored from a backup wrecks a newer run that reuses a removed run's name.

Trigger: only documented steps. Back up store 0; remove the run `tide` as docs/stores.md#removing-a-run says; start
a new job under that name; store 0's disk fails, and it is started on its backup. With CONTROL=1 the new job has
another name.
"""
import json
import os
import shutil
import time

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 800, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    shutil.copytree(stores.folder(0), "backup")
    for index in range(3):
        for suffix in ("log", "state"):
            os.remove(f"{stores.folder(index)}/runs/tide.{suffix}")
    stores.start_all()

    run = "tide-2" if CONTROL else "tide"
    job = laggard.start(
        "simulate",
        "--ranks",
        24,
        "--block-steps",
        8,
        "--steps",
        200,
        "--steps-per-second",
        20,
        "--run",
        run,
        "--cluster",
        stores.file,
        "--out",
        "new.lag",
        log="job.txt",
    )
    wait_until(lambda: len(laggard.saved_steps(run, "--cluster", stores.file)) >= 40, 20, "saved steps")
    stores.stop(0)
    stores.start(0, data="backup")
    wait_until(lambda: job.poll() is not None, 25)
    print(open("job.txt").read(), stores("runs").stdout)
    ranks = [json.loads(stores("info", run, "--json").stdout or "{}").get("ranks") for _ in range(3)]
    stores.stop(0)
    time.sleep(1)
    without = json.loads(stores("info", run, "--json").stdout or "{}")
    right = ranks == [24] * 3 and without.get("steps") == 200
    return (
        right,
        (
            f"expected the new run's 24 ranks and 200 steps; readers got ranks {ranks} (the removed run had 16), "
            f"and stores 1 and 2 alone hold {without.get('steps')} steps of {without.get('ranks')} ranks"
        ),
    )


main(case)
