#!/usr/bin/python3
"""A store of the previous release cannot keep a removal. Beside one, a removed run came back to all three stores.

Promise: a removed run stays removed (docs/removing.md).
Trigger: `remove` beside such a store; that release on a folder from which a run was removed; and that release on a
    backup from before, which is then upgraded. With CONTROL=1 only the backup is tried, on this release.
"""
import os
import shutil

from lib.stores import CONTROL, Laggard, Stores, main, wait_until


def case(laggard):
    old = laggard if CONTROL else Laggard(os.environ["LAGGARD_PREVIOUS"])
    stores = Stores(laggard)
    stores.record("tide", 80, "tide.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop(2)
    shutil.copytree(stores.folder(2), "backup")
    if not CONTROL:
        stores.start(2, laggard=old)
        wait_until(stores.level, 20, "the earlier store")
        refused = stores("remove", "tide")
        if "store 2" not in refused.stderr or "Upgrade" not in refused.stderr or stores.saved() != 80:
            return False, f"expected a refusal that names store 2; came {refused.stdout + refused.stderr!r}"
        stores.stop(2)
    stores.start(2)
    wait_until(stores.level, 20, "the upgraded store")
    stores("remove", "tide", must=True)
    stores.stop(2)
    if not CONTROL:
        stores.start(2, laggard=old)
        if not wait_until(stores.processes[2].poll, 30):
            return False, "expected the earlier release to refuse a folder with a removal; it serves"

    for release in (old, laggard):
        stores.start(2, laggard=release, data="backup")
        wait_until(stores.level, 30, "the restored store")
        said = stores("windows", "tide").stderr
        if "was removed" not in said or old("windows", "tide", "--cluster", stores.file, "--json").stdout:
            return False, f"expected that no reader gets the run; came {said!r}"
        stores.stop(2)
    left = os.listdir("backup/runs")
    return left == ["tide.state"], f"expected only the note of the removal; came {left}"


main(case)
