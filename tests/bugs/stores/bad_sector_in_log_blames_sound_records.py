#!/usr/bin/python3
"""One unreadable sector in a store's log is told as hundreds of damaged and repaired records, all of them sound.

Trigger: on store 0, one sector near the end of a log of 200 records fails with EIO until it is written. With
CONTROL=1 it reads as zeros instead.
"""
import time

from lib.faults import BAD_SECTORS, has_bad_sectors, preloading, spoil_sector
from lib.stores import CONTROL, Stores, main, records_of, wait_until

LOG = "cluster0/runs/old.log"


def case(laggard):
    disk = preloading(BAD_SECTORS, BAD_FILE=LOG)
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, "--scrub-pause-seconds", 1, env=disk)
    stores.record("old", 1600, "old.lag")
    wait_until(stores.level, 20, "three copies")
    sector = (records_of("old.lag")[-5][0] // 512 + 2) * 512
    spoil_sector(LOG, sector, CONTROL)
    wait_until(lambda: stores.listing("store")[0]["repaired_records"] and not has_bad_sectors(), 50, "the repair")
    time.sleep(2)
    print(stores("runs").stdout)
    repaired = stores.listing("store")[0]["repaired_records"]
    return repaired <= 2, f"expected one or two repaired records; came {repaired}"


main(case)
