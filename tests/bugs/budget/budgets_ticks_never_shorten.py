#!/usr/bin/python3
"""Ticks that the budget has lengthened stay long when the pace has room again.

Trigger: a run in ticks whose plan is in steps. It ends steps so slowly at first that the pace leaves next to nothing,
and then so quickly that most of the budget is free. CONTROL=1 ends them quickly from the start.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", "300kB", "--expected-steps", 10000])
    lab.roles_for("h0")
    # Ticks grow once two full blocks have passed the pace. With ticks of 80 ms, that takes up to 17 s.
    phases = "s:1:5000 s:10:5000" if CONTROL else "s:1:1 n:10:2000 s:1:5000 s:10:4000"
    lab.launch([("h0", phases)] * 4, {"LAGGARD_WINDOWS": "clock", "LAGGARD_RING_BYTES": "65536"})
    lab.books()
    lab.await_end()
    lengths = [round(w["wall_ns"] / w["steps"] / 1e6) for w in lab.windows()[1:-1] if w["state"] == "saved"]
    if not CONTROL and max(lengths) <= 80:
        raise SetUp("the budget did not lengthen the ticks")
    return lengths[-1] <= 80, f"expected last ticks of 80 ms; got {lengths[-1]} ms, and {gap_text(lab.gaps())}"


main(test)
