#!/usr/bin/python3
"""If neither slot of one state file can be read, its store never starts, so no other can restart either, and `close`
refuses the folders.

Trigger: while the stores are stopped, a sector of each slot goes bad on store 0: in an old run's state, and then in
the roster. Reads fail with EIO until the sector is written. With CONTROL=1 they read as zeros instead.
"""
from lib.faults import BAD_SECTORS, has_bad_sectors, preloading, spoil_sector
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores, results = Stores(laggard), []
    trace = stores.record("old", 40, "old.lag")
    wait_until(stores.level, 20, "three copies")
    for number, file in enumerate(["cluster0/runs/old.state", "cluster0/roster"]):
        stores.stop()
        disk = preloading(BAD_SECTORS, BAD_FILE=file)
        for slot in (0, 4096):
            spoil_sector(file, slot, CONTROL)
        closed = laggard("close", "old", "--data", "cluster0", "--data", "cluster1", "--out", f"{number}.lag", env=disk)
        for index in range(3):
            stores.start(index, "--scrub-pause-seconds", 1, env=disk)
        mended = wait_until(lambda: stores.level() and not has_bad_sectors(), 30)
        print(closed.stderr, stores("runs").stdout)
        results += [closed.returncode == 0, bool(mended) and open("cluster0/runs/old.log", "rb").read() == trace]
    return all(results), f"expected `close` to work and the store to mend each file; came {results}"


main(case)
