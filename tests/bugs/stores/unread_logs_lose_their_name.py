#!/usr/bin/python3
"""No store can read a run's files as it starts, though the rest of each disk works. The stores then serve without that
run, and the next job of its name writes over the logs.

Promise: a saved window stays readable forever (docs/spec/promises.md).
Trigger: the first 8 KiB of the run's files cannot be read until the stores restart. With CONTROL=1 they can.
Cause: a store loaded what it could not read as empty.
"""
from lib.by_hand import work_of
from lib.faults import BAD_SECTORS, preloading
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 50


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()

    def record(folder, base_ms):
        flags = ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"]
        laggard.start_job(folder, flags, [program, 2, STEPS, -1, base_ms]).wait(60)

    record("first", 5)
    wait_until(lambda: stores.saved() == STEPS and stores.level(), 20, "three copies")
    stores.stop()
    for offset in () if CONTROL else (0, 4096):
        open(f"bad.{offset}", "w").close()
    for index in range(3):
        stores.start(index, env=preloading(BAD_SECTORS, BAD_FILE=f"{stores.folder(index)}/runs/tide."))

    def have_started():
        return all(store["state"] == "serving" or "no peer" in store["problem"]
                   for store in stores.listing("store").values())

    wait_until(have_started, 40, "the stores' start")
    record("second", 9)
    stores.stop()
    stores.start_all()
    own = [step for step, work in work_of(laggard, "tide", "--cluster", stores.file).items() if work[0] < 6_000_000]
    return len(own) == STEPS, f"expected the first run's {STEPS} steps; came {len(own)}"


main(case)
