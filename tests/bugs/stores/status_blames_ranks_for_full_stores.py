#!/usr/bin/python3
"""While two stores are full, `status` says that a step waits for ranks that recorded it hundreds of steps ago.

Promise: `status` shows the ranks that hold the next window up (docs/cluster.md).
Trigger: two stores' disks fill, and the ranks go on for some hundred steps and finish. With CONTROL=1 the disks have
    room.
Cause: `status` named every rank whose next row had not come, though leaves take none past two unsaved blocks.
"""

import json
import time

from lib.by_hand import Job
from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(600)
    wait_until(stores.saved, 30, "saved steps")
    for index in () if CONTROL else (0, 1):
        fill_disk(stores.processes[index].pid)
    job.await_ranks()
    time.sleep(3)
    print(laggard("status", "--cluster", job.file).stdout)
    status = json.loads(laggard("status", "--cluster", job.file, "--json").stdout)
    if status.get("silent_ranks"):
        raise SetUpFailed("some ranks are not heard")
    holding = status.get("holding_ranks")
    return not holding, f"expected no rank to hold anything up, since all have finished; came {holding}"


main(case)
