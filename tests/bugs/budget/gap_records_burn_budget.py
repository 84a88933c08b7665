#!/usr/bin/python3
"""Past the deadline, one host's outage is written as a gap record every second, which spends the budget for later
steps.

Trigger: a small budget that holds the whole run with room to spare. One agent is away for longer than the deadline
(shortened here), and then returns. Its steps past the deadline are rightly a gap, but so are those after its
return.
CONTROL=1 leaves the outage out.
"""
import os

from lib.cluster import CONTROL, gap_text, main

BUDGET = int(os.environ.get("BUDGET", 4800))


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", BUDGET, "--expected-steps", 280, "--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:250:280"), ("h1", "s:250:280")])
    lab.at(3)
    if not CONTROL:
        lab.kill("agent-h1")
        lab.at(60)
        lab.start("agent-h1")
    lab.books()
    lab.await_end()
    gaps, run = lab.gaps(), lab.lines("runs")[-1]
    spent = [gap for gap in gaps if gap["reason"] == "budget"]
    return (
        not spent,
        (
            f"expected no `budget` gap; got {gap_text(spent)}, after {len(gaps)} gaps, "
            f"{run['records']} records and {run['bytes']} of {BUDGET} bytes"
        ),
    )


main(test)
