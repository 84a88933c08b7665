#!/usr/bin/python3
"""With NO fault, a program in ticks with 250 regions gets ticks of seconds, where the manual says 80 ms.

Trigger: plain use. Two ranks enter 250 regions in each tick, with the default rings and budget.
CONTROL=1 has 40 regions.
"""
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch(
        [("h0", "n:5:8000")] * 2, {"LAGGARD_FIRST_STEP_SECONDS": "3", "MORE_REGIONS": "37" if CONTROL else "247"}
    )
    lab.books()
    lab.await_end()
    lengths = [w["wall_ns"] / w["steps"] / 1e6 for w in lab.windows() if w["state"] == "saved"]
    if not lengths:
        raise SetUp("nothing was saved")
    return max(lengths) < 400, f"expected ticks of 80 ms at most; got {len(lengths)}, of up to {max(lengths):.0f} ms"


main(test)
