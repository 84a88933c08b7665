#!/usr/bin/python3
"""A store never starts if bad sectors lie in both files of one ended run, and `close` then refuses sound folders too.

Promises: an unreadable state file is recovered from the peers after 5 s, and an unreadable record is read elsewhere
    and repaired. Since a starting store needs both peers, no other can restart meanwhile.
Trigger: the first 8 KiB of the run's state file and of its log, which lie side by side, cannot be read. With
    CONTROL=1 only the state file is hit.
"""

from lib.faults import BAD_SECTORS, preloading
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 40, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    faulty = preloading(BAD_SECTORS, BAD_FILE=f"{stores.folder(1)}/runs/old.{'state' if CONTROL else ''}")
    for offset in (0, 4096):
        open(f"bad.{offset}", "w").close()
    closed = laggard("close", "old", *(f"--data={stores.folder(i)}" for i in range(3)), "--out", "c.lag", env=faulty)
    for index in range(3):
        stores.start(index, env=faulty)
    return bool(wait_until(stores.level, 20)) and closed.returncode == 0, (
        f"expected a trace and three serving stores; came {closed.stderr!r} and "
        f"{[(store['state'], store['problem']) for store in stores.listing('store').values()]}")


main(case)
