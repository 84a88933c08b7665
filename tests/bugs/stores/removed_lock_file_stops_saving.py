#!/usr/bin/python3
"""A cleaner of old or empty files removes the running stores' empty files `lock`. They then save nothing more.

Promise: three stores with sound disks save every window (docs/stores.md).

Trigger: `lock` is removed from each store's folder. The control removes nothing.

Cause: `Folder::require_own_folder` takes a lock file without its name for a disk that was mounted over the folder.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    for store in range(0 if CONTROL else 3):
        (lab.folder / f"data{store}" / "lock").unlink()
    lab.launch([("h0", "s:20:100")])
    lab.books()
    wait_for(lab.has_ended, 20, 0.5)
    return lab.settled() == 100, f"expected 100 steps; came {lab.settled()}, and {lab.ask('runs').stdout[:250]!r}"


main(test)
