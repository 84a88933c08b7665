#!/usr/bin/python3
"""With NO fault, a run in ticks whose regions last over 6 s spends its budget early, and the rest is a `budget`
gap.

Trigger: a program without steps, whose ranks stay 8 s in each region, and a budget that needs wide windows.
CONTROL=1 makes the same run of regions that last 4 s.
"""
import os

from lib.cluster import CONTROL, gap_text, main

BUDGET = int(os.environ.get("BUDGET", 5000))


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", BUDGET, "--expected-seconds", 64])
    lab.roles_for("h0")
    lab.launch(
        [("h0", "n:4000:16" if CONTROL else "n:8000:8")] * 12,
        {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": os.environ.get("MORE_REGIONS", "37")},
    )
    lab.books()
    lab.await_end()
    windows, run = lab.windows(), lab.lines("runs")[-1]
    gaps = [w for w in windows if w["state"] == "gap"]
    lab.say([w["steps"] * (1 if w["state"] == "saved" else -1) for w in windows][-30:])
    return (
        not gaps,
        (
            f"expected no gap; got {gap_text(gaps)} of {sum(w['steps'] for w in windows)} ticks, "
            f"{run['records']} records and {run['bytes']} of {BUDGET} bytes"
        ),
    )


main(test)
