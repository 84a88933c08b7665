#!/usr/bin/python3
"""Steps do not return after a component with more steps has finished, though all running ranks keep the same count.

Trigger: two ranks end 500 steps in 10 s and finish. Two others end steps of 250 ms together for 20 s more. No
fault.
CONTROL=1 gives the component that finishes fewer steps than the others.
"""
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:250:120")] * 2 + [("h0", "s:1000:10" if CONTROL else "s:20:500")] * 2)
    lab.books()
    lab.await_end()
    cuts = [w["cut"] for w in lab.windows() if w["state"] == "saved"]
    if "clock" not in cuts:
        raise SetUp("the run did not turn to ticks")
    return cuts[-1] == "steps", f"expected steps again; got {cuts.count('clock')} ticks and {cuts.count('steps')} steps"


main(test)
