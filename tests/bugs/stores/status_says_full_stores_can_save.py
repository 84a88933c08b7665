#!/usr/bin/python3
"""With every store's disk full, `status` says `"can_save": true` and exits 0, while nothing is saved.

Trigger: the disks of the stores fill under a live run. With CONTROL=1 only one fills, and 0 is right.
"""
import json
import time

from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.play(20, "--work-dir", "work")

    def records():
        return stores.listing("run").get("tide", {}).get("records", 0)

    wait_until(lambda: records() > 2, 20, "saved records")
    for index in [0] if CONTROL else range(3):
        fill_disk(stores.processes[index].pid)
    time.sleep(4)
    before, answers = records(), []
    for _ in range(5):
        for flags in (
            ["--cluster", "work/cluster.json"],
            ["--cluster", stores.file, "--run", "tide"],
            ["--cluster", stores.file],
        ):
            done = laggard("status", "--json", *flags)
            answers.append((done.returncode, json.loads(done.stdout or "{}").get("can_save")))
        time.sleep(1)
    saves = records() > before
    print(laggard("status", "--cluster", "work/cluster.json").stdout, answers)
    if saves != CONTROL:
        raise SetUpFailed("the run saved" if saves else "the run did not save")
    wanted = (0, True) if saves else (1, False)
    wrong = sum(answer != wanted for answer in answers)
    return not wrong, f"expected (exit status, can_save) {wanted}; {wrong} of {len(answers)} answers differed"


main(case)
