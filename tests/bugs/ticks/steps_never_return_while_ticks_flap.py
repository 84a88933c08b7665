#!/usr/bin/python3
"""After a start in ticks, a program whose steps are one region of 2 s or more never gets its steps back.

Trigger: no fault. Two ranks set up for 12 s without a step, and then take 15 equal steps of 2 s.
CONTROL=1 has steps of 20 ms.
"""
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    steps = "s:20:1500" if CONTROL else "s:2000:15"
    lab.launch([("h0", f"n:5:2400 {steps}")] * 2, {"LAGGARD_FIRST_STEP_SECONDS": "3"})
    lab.books()
    lab.await_end()
    windows = lab.windows()
    if windows[0]["cut"] != "clock":
        raise SetUp("the run did not begin in ticks")
    own = sum(window["cut"] != "clock" for window in windows)
    changes = lab.log("aggregator0").count("the clock cuts ticks")
    return own > 0, f"expected the program's steps to return; got {own} of them, and {changes} changes of the ticks"


main(test)
