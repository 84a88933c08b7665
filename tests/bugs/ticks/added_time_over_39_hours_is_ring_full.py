#!/usr/bin/python3
"""An added time that takes a step's value past 39 hours is accepted, and the step is a gap that blames a full ring.

Trigger: one rank adds 30 hours to a region twice in a step, 50 ms apart, as a wrong GPU timer would.
CONTROL=1 has `windows` at `steps`, so that a step is one piece.
"""
import lib.cluster
from lib.cluster import CONTROL, gap_text, main

lib.cluster.APP = lib.cluster.APP.replace(
    "laggard_add(count, 1000000);", "laggard_add(count, rank == 1 && turns / 2 == 5 ? 108000000000000 : 1000000);"
)


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "n:50:1 s:50:1 " * 10)] * 2, env={"LAGGARD_WINDOWS": "steps" if CONTROL else "auto"})
    lab.books()
    lab.await_end()
    return not lab.gaps(), f"expected the second time refused, and no gap; got {gap_text(lab.gaps())}"


main(test)
