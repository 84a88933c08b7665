#!/usr/bin/python3
"""Giving back two finished hosts in turn loses the rest of the run, if the first was ahead and the second has a
tail.

Trigger: no failure. Two ranks are in a long step. Host h1's rank is ten steps ahead and finishes, and its agent
gets SIGTERM; its rows are then in its leaf alone. Host h2's rank finished 0.3 s after its last step, and is given
back next.
CONTROL=1 leaves h2's agent running.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1", "h2")
    slow = ("h0", "s:100:30 l:18000:1 s:100:40")
    lab.launch([slow, slow, ("h1", "s:100:40"), ("h2", "s:100:30 n:100:3")], {"NO_WAIT_REGION": "1"})
    lab.at(5)
    lab.stop("agent-h1")
    if not CONTROL:
        lab.stop("agent-h2")
    return lab.outcome("no gap")


main(test)
