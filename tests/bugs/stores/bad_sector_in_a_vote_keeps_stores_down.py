#!/usr/bin/python3
"""After a power cut in the middle of a save, ONE bad sector on one store keeps all three from serving again.

Promise: an unreadable record is read elsewhere and repaired. `close` also refuses the two sound folders beside it.
Trigger: the sector lies in store 2's last record, which is a vote, as one that the cut has torn would. With CONTROL=1
    it lies in the record before.
"""

import signal
import time

from lib.faults import BAD_SECTORS, preloading
from lib.stores import CONTROL, Stores, kill_descendants, main, records_of, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.play(20)
    wait_until(stores.saved, 30, "saved steps")
    for index in (0, 1):  # So that store 2 is left with a vote.
        stores.processes[index].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    kill_descendants()
    log = f"{stores.folder(2)}/runs/tide.log"
    offset = records_of(log)[-2 if CONTROL else -1][0]
    open(f"bad.{(offset + 1500) // 512 * 512}", "w").close()
    faulty = preloading(BAD_SECTORS, BAD_FILE=log)
    closed = laggard("close", "tide", *(f"--data={stores.folder(i)}" for i in range(3)), "--out", "c.lag", env=faulty)
    for index in range(3):
        stores.start(index, env=faulty)
    return bool(wait_until(stores.level, 20)) and closed.returncode == 0, (
        f"expected a trace and three serving stores; came {closed.stderr!r} and {stores.states()}")


main(case)
