#!/usr/bin/python3
"""Backups that were made before the upgrade to 1.3 are restored without a mark, so saved windows vanish in silence.

Promises: "Restore all three: ... Runs that were open are marked as perhaps lacking windows", and "Stores know a folder
    that is empty or a copy" (docs/stores.md); B7 and B8; released folders open in every later version.
Trigger: the three folders are backed up under release 1.2, with a job running. The stores are upgraded one at a time,
    the job saves more and is killed, and all three are restored. With CONTROL=1 the backup comes after the upgrade.
    With WITHOUT_ROSTER=1 it does too, and each copy's roster is removed, as the manual says to do for other addresses.
Cause: is_copy (src/store/membership.cc) is false if the roster has no birth time, and a folder with runs but no roster
    is neither blank nor restored. Such a start cannot tell an upgrade from a restore, but marks nothing. Whether a
    folder is a copy also shows in a birth time of `runs` that is later than its logs' last change, or the runs' start.
"""

import json
import os
import subprocess

from lib.stores import CONTROL, Laggard, Stores, descendants, kill_descendants, main, wait_until

WITHOUT_ROSTER = os.environ.get("WITHOUT_ROSTER") == "1"


def case(laggard):
    stores = Stores(Laggard(os.environ["LAGGARD_1_2"]))
    stores.laggard = laggard

    def back_up():
        for index in range(3):
            subprocess.run(["cp", "-a", stores.folder(index), f"backup{index}"], check=True)
            if WITHOUT_ROSTER:
                os.remove(f"backup{index}/roster")

    stores.play(50)
    wait_until(stores.saved, 30, "saved steps")
    if not (CONTROL or WITHOUT_ROSTER):
        back_up()
    for index in range(3):
        stores.stop(index)
        stores.start(index)
        wait_until(lambda: stores.states() == ["serving"] * 3, 30, "the upgraded store")
    if CONTROL or WITHOUT_ROSTER:
        back_up()
    early = stores.saved()
    wait_until(lambda: stores.saved() > early + 100, 30, "more saved steps")
    kill_descendants(spare=[store.pid for store in stores.processes.values() if store.pid in descendants()])
    seen = stores.saved()
    stores.stop()
    stores.restore(0, 1, 2)
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    marked = json.loads(laggard("info", "tide.lag", "--json").stdout).get("may_lack_windows")
    return left >= seen or marked, (
        f"expected the {seen} saved steps or a mark; there are {left}, may_lack_windows is {marked}, and close warned "
        f"{done.stderr!r}")


main(case)
