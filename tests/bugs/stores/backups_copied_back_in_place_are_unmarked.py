#!/usr/bin/python3
"""Backups that are copied back into the stores' own folders are not known for copies, so saved windows vanish unmarked.

Promises: "Restore all three: ... Runs that were open are marked as perhaps lacking windows", and "Stores know a folder
    that is empty or a copy" (docs/stores.md); B7 and B8. The known issue is only of snapshots.
Trigger: each backup is put back with `tar -x` over the folder that is there, as `rsync -a` or `cp -a backup/. DATA`
    would. With CONTROL=1 the folder is removed first.
Cause: is_copy (src/store/membership.cc) looks only at the birth time of `runs`, which stays. That of the roster, or the
    state files' change times, would tell.
"""

import json
import shutil
import subprocess

from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    before, folders = descendants(), [stores.folder(index) for index in range(3)]
    stores.play(50)
    wait_until(stores.saved, 30, "saved steps")
    subprocess.run(["tar", "-cf", "backup.tar", *folders], stderr=subprocess.DEVNULL)  # 1 if a file has grown.
    early = stores.saved()
    wait_until(lambda: stores.saved() > early + 100, 30, "more saved steps")
    kill_descendants(spare=before)
    seen = stores.saved()
    stores.stop()
    for folder in folders * CONTROL:
        shutil.rmtree(folder)
    subprocess.run(["tar", "-xf", "backup.tar"], check=True)
    stores.start_all()
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    marked = json.loads(laggard("info", "tide.lag", "--json").stdout).get("may_lack_windows")
    return left >= seen or marked, (
        f"expected the {seen} saved steps or a mark; there are {left}, may_lack_windows is {marked}, and close warned "
        f"{done.stderr!r}")


main(case)
