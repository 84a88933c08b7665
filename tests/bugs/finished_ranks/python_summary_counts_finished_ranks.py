#!/usr/bin/python3
"""After some ranks have finished, Python's summary() gives a large imbalance where `report` and the viewer give
none.

Trigger: half of the ranks finish early, and the rest are balanced. docs/python.md's first example
(summary().groupby("region")["imbalance_ns"].sum()) then gives 10 s and a load balance of 0.50, and `report` 29 ms
and 1.00. The Mean of `laggard slowest` and region_tree() are halved too.
"""
import numpy as np
from lib.values import CONTROL, folder, package, record, verdict

folder()
ns = np.random.default_rng(1).normal(1e8, 1e5, (400, 16, 1)).round()
record(ns, ["solve"], "t.lag", ends=[400] * 8 + [400 if CONTROL else 100] * 8)
trace = package().open("t.lag")
frame = trace.summary(slice(200, 400))["imbalance_ns"].sum()
report = trace.report(slice(200, 400))["regions"][0]["imbalance_ns"]
verdict(
    abs(frame - report) <= 0.01 * report,
    "the same imbalance of steps 200-399 from summary() and report()",
    f"{frame / 1e6:.1f} ms and {report / 1e6:.1f} ms",
)
