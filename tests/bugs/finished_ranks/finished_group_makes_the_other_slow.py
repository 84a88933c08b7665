#!/usr/bin/python3
"""After one group has finished, `report` tells the user to speed up the other, which keeps nobody waiting.

Trigger: two groups of 32 ranks with the same even work, 100 ms a step; one finishes after step 29 of 300. There is
no imbalance in any step. CONTROL=1: all run to the end.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (300, 64, 2)) * 100e6
ns[:, :32, 1] = ns[:, 32:, 0] = 0
record(ns, ["ocean", "ice"], "t.lag", "--no-clock", ends=[300] * 32 + [300 if CONTROL else 30] * 32)
print(must("report", "t.lag").stdout)
came = [finding["text"] for finding in lines(must("report", "t.lag", "--json"))[0]["findings"]]
verdict(not came, "no finding", came)
