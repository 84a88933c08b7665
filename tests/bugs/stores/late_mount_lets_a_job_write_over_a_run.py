#!/usr/bin/python3
"""After a power cut the three stores start before their disks are mounted, and make empty folders. The disks then
appear at those paths. The stores go on with what they remember, and the next job of a run's name writes over its log.

Promises: a saved window stays readable forever, also after all stores lose power (docs/spec/promises.md), and the
windows of a lost disk that turns up again come back (docs/stores.md).
Trigger: the folders change under running stores, for which a rename stands. With CONTROL=1 they are restarted then.
Cause: a store opens each file by its path, never checks that the folder is the one that it locked, and writes a run's
first record over a log that it does not know.
"""
import os

from lib.by_hand import work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 200


def case(laggard):
    stores, program = Stores(laggard, start=False), laggard.build_program()

    def start_stores():
        for index in range(3):
            stores.start(index, data=f"mounted/store{index}")
        wait_until(stores.level, 20, "three serving stores")

    def record(folder, base_ms):
        flags = ["--cluster", stores.file, "--run", "tide"]
        laggard.start_job(folder, flags, [program, 2, STEPS, -1, base_ms]).wait(30)

    start_stores()
    record("first", 5)
    wait_until(lambda: stores.saved() == STEPS and stores.level(), 20, "three copies")
    stores.stop()
    os.rename("mounted", "disks")
    start_stores()
    os.rename("mounted", "covered")
    os.rename("disks", "mounted")
    if CONTROL:
        stores.stop()
        start_stores()

    record("second", 9)
    stores.stop()
    start_stores()
    own = [step for step, work in work_of(laggard, "tide", "--cluster", stores.file).items() if work[0] < 6_000_000]
    return len(own) == STEPS, (
        f"expected the first run's {STEPS} steps; came {len(own)}, and the files {os.listdir('mounted/store0/runs')}")


main(case)
