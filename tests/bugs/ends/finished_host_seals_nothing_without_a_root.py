#!/usr/bin/python3
"""An agent that has never heard the run's clock does not seal its finished ranks' rows, though all three stores serve.
If its host then goes, all those steps are lost.

Promise: "An agent also seals its rows unasked, 5 s after its host's last rank has ended"
(docs/cluster.md#giving-a-host-back), and "roles start in any order".

Trigger: the aggregators start late. One host's rank finishes before then, and that host is lost 15 s later. In the
control the aggregators run for the first 2 s, and are then away for just as long.

Cause: an agent waited without limit for the run's clock before it sealed a ring unasked.
"""
import shutil

from lib.cluster import CONTROL, main, wait_for


def saved(lab):
    return sum(window["steps"] for window in lab.windows() if window["state"] == "saved")


def test(lab):
    lab.cluster()
    lab.services() if CONTROL else lab.stores()
    lab.agent("h0")
    lab.agent("h1")
    lab.launch([("h0", "s:100:50"), ("h1", "s:100:50")], delay=2)
    lab.at(2)
    for index in range(3 if CONTROL else 0):
        lab.kill(f"aggregator{index}")
    lab.at(20)
    lab.kill("agent-h1")
    shutil.rmtree(lab.rings("h1"))
    for index in range(3):
        lab.aggregator(index)
    is_right = wait_for(lambda: saved(lab) == 50, 25, 1)
    sealed = "sealed" in lab.log("agent-h1")
    return is_right, f"expected all 50 steps; came {saved(lab)}, and it had sealed {'them' if sealed else 'nothing'}"


main(test)
