#!/usr/bin/python3
"""With NO fault, a true --expected-steps makes most of a run in ticks a `budget` gap, if ticks are shorter than
steps.

Trigger: seven ranks end 40 steps of 1 s, and an I/O server ends none, so the run turns to ticks of 80 ms or less.
The budget holds the run well at a coarser rung.
CONTROL=1 gives the same plan as --expected-seconds.
"""
import lib.cluster
from lib.cluster import CONTROL, SetUp, gap_text, main

lib.cluster.APP = lib.cluster.APP.replace("1000 + r)", "1000 + random() % 900000)").replace(
    "until(at);", "until(at); srandom(rank + 1);"
)


def test(lab):
    lab.cluster(flags=["--budget", 15000, "--expected-seconds" if CONTROL else "--expected-steps", 40])
    lab.roles_for("h0")
    lab.launch([("h0", "n:50:19 s:50:1 " * 40)] * 7 + [("h0", "n:50:800")], {"MORE_REGIONS": "40"})
    lab.books()
    lab.await_end()
    saved = [w for w in lab.windows() if w["state"] == "saved"]
    if not saved or saved[0]["cut"] != "clock":
        raise SetUp("the run did not turn to ticks")
    gaps, seconds = lab.gaps(), sum(w["wall_ns"] for w in saved) / 1e9
    return not gaps, f"expected all 40 s; got {seconds:.1f} s, and {gap_text(gaps)}"


main(test)
