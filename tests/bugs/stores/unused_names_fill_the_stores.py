#!/usr/bin/python3
"""Jobs that record nothing use up the stores' 10,000 runs for good, while `runs` lists none that could be removed.

Trigger: `run --cluster ... -- false`, as in a job array that fails at once, leaves a reserved name. The script
makes one so, and copies its file for 9,999 more. The next job cannot use the stores. CONTROL=1 makes only 100.
"""
import glob
import shutil

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until


def case(laggard):
    program = laggard.build_program()
    stores = Stores(laggard)
    laggard("run", "--no-mpi", "--cluster", stores.file, "--run", "failed", "--", "false")
    stores.stop()
    for state in glob.glob("cluster?/runs/failed.state"):
        for number in range(2, 101 if CONTROL else 10001):
            shutil.copy(state, state.replace("failed", f"failed.{number}"))
    for index in range(3):
        stores.start(index)
    wait_until(stores.level, 120, "three serving stores")
    print(stores("runs").stdout)
    listed = len(stores.listing("run"))
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 2, 20, -1, 5]
    )
    if job.wait(80) != 0:
        raise SetUpFailed(open("a/run.txt").read())
    print(open("a/run.txt").read())
    taken = "tide" in stores.listing("run")
    return taken or listed >= 10000, f"expected the stores to take a run, as they list {listed}; taken: {taken}"


main(case)
