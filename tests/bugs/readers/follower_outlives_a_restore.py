#!/usr/bin/python3
"""A follower that has read further than the backups from which all stores are restored never exits, and says nothing.

Promise: P3 (`--follow` exits when the run ends).
Trigger: the manual's "Restore all three" after a job was killed, and then `close`. With CONTROL=1 the stores restart on
their own folders.
"""
from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    before = descendants()
    stores.start_job([laggard.build_program(), 4, 100000, -1, 5])
    wait_until(stores.saved, 30, "saved steps")
    stores.back_up(0, 1, 2)
    early = stores.saved()
    follower = laggard.start("windows", "tide", "--cluster", stores.file, "--follow", "--json", log="followed.txt")
    wait_until(lambda: open("followed.txt").read().count("saved") > early + 64, 30, "more saved steps")
    kill_descendants(spare=[*before, follower.pid])
    stores.stop()
    stores.restore(0, 1, 2, onto="cluster" if CONTROL else "backup")
    stores("close", "tide", must=True)
    wait_until(lambda: follower.poll() is not None, 30)
    words = [line for line in open("followed.txt") if line[0] != "{"]
    is_right = follower.returncode == 0 if CONTROL else follower.returncode == 1 and "no longer hold" in words[-1]
    return is_right, f"expected it to exit, and to tell of any loss; its status is {follower.returncode}, with {words}"


main(case)
