#!/usr/bin/python3
"""In ticks, regions that last longer than a tick close a short block every second or two, and spend the budget.

Trigger: no fault. Four ranks in ticks, whose region lasts 1 s, with a true --expected-seconds and a small budget.
With regions of 4 s the ticks also go from 80 ms to 10 ms and back every 4 s. It needs few ranks, or a young run.
CONTROL=1 has regions of 5 ms.
"""
from lib.cluster import CONTROL, gap_text, main

BUDGET, SECONDS = 10000, 45


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", BUDGET, "--expected-seconds", SECONDS])
    lab.roles_for("h0")
    ms = 5 if CONTROL else 1000
    lab.launch([("h0", f"n:{ms}:{SECONDS * 1000 // ms}")] * 4, {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "10"})
    lab.books()
    lab.await_end()
    run, gaps = next(line for line in lab.lines("runs") if "run" in line), lab.gaps()
    return (
        not gaps and run["bytes"] <= 0.9 * BUDGET,
        (
            f"expected no gap, in 90% of {BUDGET} bytes; got {gap_text(gaps)}, in {run['records']} records "
            f"of {run['bytes']} bytes"
        ),
    )


main(test)
