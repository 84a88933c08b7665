#!/usr/bin/python3
"""A region's imbalance among a few servers reads as 0 ns, if many other ranks each spend a moment there.

Promise: A2 (the report's tables are exact), A7, and reading.md's "imbalance and balance are among the working_ranks".
Trigger: no fault. 4 servers take 100 ms in `write`, but one of them 200 ms. Each of 508 compute ranks takes 1 ms there
to hand its data over. With CONTROL=1 those take none.
Cause: a group counts as having no work in a region by its *mean* rank's share. But query::mean_among then divides the
sum of *all* ranks by the workers alone: 1,008 ms / 4 passes the slowest one's 200 ms, and is clamped. The viewer's
among_workers (view/timeline.cc) does the same.
"""
import numpy as np
from lib.views import CONTROL, get, laggard, main, report, viewer

STEPS = 64


def check():
    ms = np.zeros((STEPS, 512, 2))
    ms[:, 4:] = 150, 0 if CONTROL else 1
    ms[:, :4, 1] = 200, 100, 100, 100
    np.save("t.npy", (ms * 1e6).astype(np.int64))
    laggard("replay", "t.npy", "--region-names", "solve,write", "--out", "t.lag")
    row = next(region for region in report("t.lag")["regions"] if region["name"] == "write")
    with viewer("t.lag") as url:
        page = get(f"{url}api/timeline?first_step=0&columns=1&column_steps={STEPS}&report_steps={STEPS}")
    assert row["working_ranks"] == 4, row
    came = row["imbalance_ns"], page["among_workers"][1]["imbalance_ns"]
    return all(abs(ns / (STEPS * 75e6) - 1) < 0.05 for ns in came), "4.80 s and a balance of 0.62 among the 4", (
        f"{came[0] / 1e9:.2f} s and {row['load_balance']:.2f} in the report, and {came[1] / 1e9:.2f} s in the viewer")


main(check)
