#!/usr/bin/python3
"""As in new_root_never_gives_up_on_a_lost_host, but the successor is elected late, since two stores are out. The run
never ends.

Promise: silent hosts are awaited for 900 s after the others end, or until the deadline (T15), and aggregators exit
    once the end is saved (T1).
Trigger: two stores are killed with the root, for 14 s. CONTROL=1 kills only the root.
Cause: a successor believes what the last heartbeat said of the job's end only if that heartbeat is recent.
"""
import time

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for

STORES = [] if CONTROL else ["store0", "store1"]


def test(lab):
    lab.cluster(flags=["--block-steps", 8, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:50:60") for host in ("h0", "h1")])
    if not wait_for(lambda: lab.settled() >= 8, 20):
        raise SetUp("nothing was saved")
    lab.kill("agent-h1")
    lab.books()
    lab.stop("agent-h0")
    lab.at(10)
    if lab.has_ended():
        raise SetUp("the root did not wait")
    for name in STORES + [f"aggregator{lab.root()}"]:
        lab.kill(name)
    time.sleep(14)
    for name in STORES:
        lab.start(name)
    has_ended = wait_for(lab.has_ended, 30, 0.5)
    return has_ended, f"expected an end; got {gap_text(lab.gaps())}, and {'an' if has_ended else 'no'} end"


main(test)
