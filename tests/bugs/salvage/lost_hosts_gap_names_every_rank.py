#!/usr/bin/python3
"""Under `laggard run`, the gap that a lost host leaves names every rank of the job as missing.

One of three busy hosts is lost, and the others go on for 200 steps and finish. Their rows are all kept on disk. Yet
the last gap's `missing_ranks` are ranks 0-5, where only 4-5 lack rows, so `windows`, `report` and the viewer cannot
tell which host caused it.

Promise: T6 (a gap names the ranks that it lacked).
Trigger: a busy host is lost over one block before the job's end. CONTROL=1 loses it 20 steps before the end.
Cause: once its root had given up on a host, salvage gave the leaves no further rows, so later blocks lacked all
    ranks.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.orders import gaps_in, lose, ranks_of, start_job


def scenario(site):
    orders = f"r:2 s:50:140 t:midway s:50:{20 if CONTROL else 200}"
    job = start_job(site, [(f"n{rank // 2}", orders) for rank in range(6)])
    need(until(Path("midway").exists, 40), "the job did not run")
    lose(site, "n2")
    job.wait(90)
    gaps = [window for window in site.windows("t.lag") if window["state"] == "gap"]
    need(gaps, "there is no trace, or no gap in it")
    named = {rank for gap in gaps for rank in ranks_of(gap["missing_ranks"])}
    return named == {4, 5}, f"expected a gap that names the lost ranks [4, 5]; came {gaps_in(gaps)}"


main(scenario, hosts=6)
