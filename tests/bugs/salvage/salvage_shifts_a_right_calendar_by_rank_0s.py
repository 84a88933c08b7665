#!/usr/bin/python3
"""Salvage puts a host with a right calendar 5 s out of step, because rank 0's calendar is wrong. Live aggregators place
it rightly.

Three ranks enter `mark` together. Rank 2's host never hears the run's clock. Its calendar agrees with the root's and
rank 1's.

Promises: T10; "All readers must place it alike" (docs/spec/segments.md).
Trigger: rank 0's calendar is 5 s ahead, another host is cut off throughout, and `close --rows` ends the run. CONTROL=1
lets the aggregator complete the same run from the same files.
Cause: salvage took the distance from the calendar to the run's clock from the lowest placed rank alone.
"""
import os
import signal
import subprocess

from lib.cluster import CONTROL, main
from lib.kept import CALENDAR, library
from lib.orders import build


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.host("h2")
    lab.cut("h2")
    lab.roles_for("h1", "h2")
    ahead = {"LD_PRELOAD": library(lab.folder, "calendar", CALENDAR), "AHEAD": "5"}
    lab.start("agent-h0", "h0",
              [lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings("h0"), "--host", "h0"], ahead)
    program = build(lab.folder)
    ranks = [subprocess.Popen([program, str(rank), "3", "n:20:200", "w:mark:1000", "n:20:200"],
                              env={**os.environ, **({} if rank else ahead), "LAGGARD_WINDOWS": "clock",
                                   "LAGGARD_RINGS": str(lab.rings(f"h{rank}"))}) for rank in range(3)]
    for rank in ranks:
        rank.wait()
    if not CONTROL:
        lab.kill("aggregator0")
    for rank in range(3):
        lab.signal(f"agent-h{rank}", signal.SIGTERM)
    for rank in range(3):
        lab.roles[f"agent-h{rank}"].wait(20)
    if not CONTROL:
        print(lab.ask("close", "run", "--rows", lab.folder / "run.rows").stdout)
    lab.await_end()
    seconds, begins, entered = 0, {}, {}
    for window in lab.windows():
        begins[window["first_step"]] = round(seconds, 1)
        seconds += window.get("wall_ns", 0) / 1e9
    for line in lab.exact("mark"):
        for rank in (rank for rank, ns in line["of"].items() if ns):
            entered.setdefault(rank, begins[line["first_step"]])
    return len(entered) == 3 and max(entered.values()) - min(entered.values()) < 2, (
        f"expected all ranks to enter `mark` together; came these seconds by rank: {dict(sorted(entered.items()))}")


main(test)
