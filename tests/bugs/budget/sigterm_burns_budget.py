#!/usr/bin/python3
"""One SIGTERM to an aggregator, in a run whose ranks go at different speeds, spends the budget on tiny blocks and
leaves `budget` gaps.

Trigger: ranks that never wait for each other, one host's three times as fast. The budget holds the whole run at
full detail with room to spare. One aggregator that is not the root is stopped with SIGTERM, once. CONTROL=1 kills
it with SIGKILL instead.
"""
import os
import signal

from lib.cluster import CONTROL, gap_text, main

BUDGET = int(os.environ.get("BUDGET", 11000))


def test(lab):
    lab.cluster(flags=["--budget", BUDGET, "--expected-steps", 240, "--tile-ranks", 4])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:240")] * 4 + [("h1", "s:300:240")] * 4, {"NO_WAIT_REGION": "1", "MORE_REGIONS": "38"})
    lab.at(20)
    lab.signal("aggregator1", signal.SIGKILL if CONTROL else signal.SIGTERM)
    lab.roles["aggregator1"].wait()
    lab.start("aggregator1")
    lab.books()
    lab.await_end()
    windows, run = lab.windows(), lab.lines("runs")[-1]
    gaps = [w for w in windows if w["state"] == "gap"]
    coarse = sum(w["steps"] for w in windows if w["state"] == "saved" and w["steps"] > 1)
    return (
        not gaps,
        (
            f"expected all 240 steps saved; got {sum(g['steps'] for g in gaps)} in gaps ({gap_text(gaps[:2])}),"
            f" {coarse} in widened windows, {run['records']} records and {run['bytes']} of {BUDGET} bytes"
        ),
    )


main(test)
