#!/usr/bin/python3
"""An ended run vanishes from all three stores when one disk is lost, if an earlier job had asked for its name in vain.

`runs` shows three serving stores, no problem and no run. The only copy left is a file `runs/tide.*.aside`.

Promises: every saved window stays readable for ever; one lost disk loses no window (docs/stores.md), while any number
    of processes crash (docs/spec/log-protocol.md).
Trigger: a job asks for the name while stores 0 and 1 are paused, and gets stores of its own. A later job saves a run of
    that name on those two while store 2 is down. Store 1 then loses its disk, and all start again, store 0 last. With
    CONTROL=1 the first job asks for another name.
Cause: Replica::owe in src/store/replica.cc lets the empty store copy store 2's reservation before it has heard store 0.
    Replica::peers_agree_on_another_run then counts that one reservation twice, and store 0 sets its log aside.
"""

import glob
import shutil
import signal
import time

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 80


def case(laggard):
    stores = Stores(laggard)
    command = [laggard.build_program(), 4, STEPS, -1, 5]
    for index in (0, 1):
        stores.processes[index].send_signal(signal.SIGSTOP)
    laggard.start_job("early", ["--cluster", stores.file, "--run", "ebb" if CONTROL else "tide"], command).wait(40)
    for index in (0, 1):
        stores.processes[index].send_signal(signal.SIGCONT)
    wait_until(stores.level, 20, "three serving stores")
    stores.stop(2)
    stores.start_job(command).wait(40)
    if stores.saved() != STEPS:
        raise SetUpFailed(open("a/run.txt").read())
    stores.stop(0, 1)
    shutil.rmtree(stores.folder(1))
    stores.start(1)
    stores.start(2)
    time.sleep(3)
    stores.start(0)
    wait_until(stores.level, 20, "three serving stores")
    print(stores("runs").stdout, glob.glob("*/runs/*.aside"))
    saved = stores.saved()
    return saved == STEPS, f"expected the {STEPS} saved steps; came {saved}"


main(case)
