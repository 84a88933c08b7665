#!/usr/bin/python3
"""A host that never hears the run's clock, and whose calendar is 5 s ahead, has its ticks saved 5 s out of step. The
trace says that some may be, but those windows are no gap.

Promise: hosts' ticks agree within about 20 ms (docs/windows.md#how-long-a-tick-is).
Trigger: that host is cut off throughout, and leaves its rows on disk. In the control its calendar is right.
Cause: a calendar that is ahead leaves the same segment as a late start.
"""
import os
import subprocess
import time

from lib.cluster import CONTROL, gap_text, main
from lib.kept import CALENDAR, library
from lib.orders import build


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.host("h1")
    lab.cut("h1")
    lab.roles_for("h0", "h1")
    ahead = {"LD_PRELOAD": library(lab.folder, "calendar", CALENDAR), "AHEAD": "0" if CONTROL else "5"}
    program = build(lab.folder)
    ranks = [subprocess.Popen([program, str(rank), "2", "g:go", "w:mark:1000", "n:20:100"], cwd=lab.folder,
                              env={**os.environ, **(ahead if rank else {}), "LAGGARD_WINDOWS": "clock",
                                   "LAGGARD_RINGS": str(lab.rings(f"h{rank}"))}) for rank in range(2)]
    time.sleep(2)
    (lab.folder / "go").touch()
    for rank in ranks:
        rank.wait()
    lab.stop("agent-h1")
    lab.await_end()
    entered = {}
    for line in lab.exact("mark"):
        entered = {rank: round(line["begin_ns"] / 1e9, 1) for rank, ns in line["of"].items() if ns} | entered
    agree = max(entered.values(), default=0) - min(entered.values(), default=0) < 2
    return agree and bool(len(entered) == 2 or lab.gaps()), (
        f"expected `mark` at one moment, or a gap; came {entered} (rank: s), and {gap_text(lab.gaps())}")


main(test)
