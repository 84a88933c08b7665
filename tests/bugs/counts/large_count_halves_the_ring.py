#!/usr/bin/python3
"""One count of over 2^32, such as a step's operations or bytes, halves the outage that the rings outlast.

Ranks have 39 regions and one count of 10^10, which is far within its limit. Two stores pause for 3,300 steps, where the
manual's ring holds 4,096 of 40 regions. Over 800 steps become a `ring_full` gap. With the default `windows`, all steps
of the outage become ticks instead. Only laggard.h hints at this, and only of times of over 4.3 s.

Promises: R6, T3 (a failure shorter than the rings costs no data).
Trigger: a count of 2^32 or more, and a long outage. CONTROL=1 counts 10^9.
Cause: one value past 32 bits gave every value of its row eight bytes.
"""
import signal
import time

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for
from lib.orders import launch


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    orders = f"r:38 h:{10**9 if CONTROL else 10**10} s:10:128 g:go s:4:3300 t:done g:end s:10:10"
    launch(lab, [("h0", orders), ("h1", orders)], {"LAGGARD_WINDOWS": "steps"})
    if not wait_for(lambda: lab.settled() >= 128, 30):
        raise SetUp("nothing was saved")
    for store in ("store0", "store1"):
        lab.signal(store, signal.SIGSTOP)
    (lab.folder / "go").touch()
    wait_for((lab.folder / "done").exists, 50)
    for store in ("store0", "store1"):
        lab.signal(store, signal.SIGCONT)
    time.sleep(6)
    (lab.folder / "end").touch()
    lab.await_end()
    return not lab.gaps(), f"expected no gap after an outage of 3,300 steps; came {gap_text(lab.gaps())}"


main(test)
