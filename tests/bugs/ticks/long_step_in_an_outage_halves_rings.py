#!/usr/bin/python3
"""With one long value among the unsaved ones, an outage that fills two thirds of the rings makes a gap.

Promise: T3, "a failure shorter than the rings costs no data"; a `missing` gap needs other rings "nearly full".
Trigger: `windows` is `steps`, and rings hold 290 steps. One host's agent is away for 190 steps, of which one takes 5 s
(a checkpoint), and no deadline is set. CONTROL=1 has a checkpoint of 4 s.
Cause: while a ring holds one value over 4.29 s, ProcessRing::capacity_rows() counts all its rows as wide, though the
recorder writes the others narrow. In an outage that row stays, so overdue_end() takes the rings for seven eighths full
at little over half of that.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    phases = f"s:100:80 l:{4000 if CONTROL else 5000}:1 s:100:230"
    settings = {"LAGGARD_WINDOWS": "steps", "LAGGARD_RING_BYTES": "65536", "MORE_REGIONS": "37"}
    lab.launch([("h0", phases), ("h1", phases)], settings)
    if not wait_for(lab.settled, 15):
        raise SetUp("the first block was not saved")
    lab.at(7.5)
    lab.kill("agent-h1")
    lab.at(31)
    lab.start("agent-h1")
    return lab.outcome("no gap")


main(test)
