#!/usr/bin/python3
"""A failure during a hang delays saving the steps before it, since each new plan starts the 6 s again.

Trigger: the program hangs after 20 steps. 5 s later an aggregator that is not the root is killed, and it is started
again 5 s after that.
CONTROL=1 leaves it alone.
"""
import time

from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:250:20 h:60000:1")] * 4)
    if not CONTROL:
        lab.at(5 + 5)
        lab.kill("aggregator1")
    if not wait_for(lambda: lab.settled() >= 20, lab.t0 + 5 + 10 - time.monotonic()):
        if not CONTROL:
            lab.start("aggregator1")
        wait_for(lambda: lab.settled() >= 20, 40)
    took = time.monotonic() - lab.t0 - 5
    return (
        took <= 11,
        f"expected the 20 whole steps 6 s into the hang, or 11 s with a failure; they came after {took:.1f} s",
    )


main(test)
