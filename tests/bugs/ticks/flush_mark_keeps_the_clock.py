#!/usr/bin/python3
"""After one SIGTERM to an aggregator while ranks part, the run stays in ticks long after their counts are equal
again.

Trigger: for 8 s one rank ends steps and the other none, and then the other way round, so the run turns to the
clock. Then both end 250 equal steps. An aggregator that is not the root gets SIGTERM 4 s into the parting.
CONTROL=1 kills the aggregator with SIGKILL.
"""
import signal

from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(flags=["--tile-ranks", 2])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:20 s:5:1600 n:5:1600 s:100:250"), ("h0", "s:100:20 n:5:1600 s:5:1600 s:100:250")] * 2)
    lab.at(6)
    name = "aggregator2" if lab.root() == 1 else "aggregator1"
    lab.signal(name, signal.SIGKILL if CONTROL else signal.SIGTERM)
    lab.roles[name].wait()
    lab.start(name)
    lab.books()
    lab.await_end()
    cuts = [w["cut"] for w in lab.windows() if w["state"] == "saved"]
    if "clock" not in cuts:
        raise SetUp("the run never turned to the clock")
    steps = cuts[::-1].index("clock")
    records = lab.lines("runs")[-1]["records"]
    return steps > 100, f"expected most of the last 250 steps as steps; got {steps}, in {records} records"


main(test)
