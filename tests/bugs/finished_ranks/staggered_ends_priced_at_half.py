#!/usr/bin/python3
"""Ranks that finish one after another: "Running on alone" gives half the true saving, with no range.

Trigger: 16 ranks have 30 to 300 equal steps each. The report says "45% idle after finishing", but "ranks 0-7 ran on
for 4.50 s ... Dealing that work out evenly would save 2.25 s (24%)". Only rank 0 ran on for so long (rank 7 for 0.6
s), and the rest of the idle time is in no finding or leftover. With an even share for each, the run is 4.2 s
shorter.
CONTROL=1: half of the ranks finish together, after step 29.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.002, (300, 16, 2)) * [20e6, 10e6]
ends = [300] * 8 + [30] * 8 if CONTROL else [300 - 18 * rank for rank in range(16)]
record(ns, ["x", "y"], "t.lag", "--no-clock", ends=ends)
true = (300 - np.mean(ends)) * 30e6
findings = lines(must("report", "t.lag", "--json"))[0]["findings"]
most = sum(finding["most_ns"] for finding in findings)
verdict(most > 0.8 * true, f"savings of about {true / 1e9:.2f} s", [finding["text"] for finding in findings])
