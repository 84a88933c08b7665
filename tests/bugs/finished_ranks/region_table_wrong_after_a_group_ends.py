#!/usr/bin/python3
"""Once one group has finished, the report's "exact" table gives 0 ns of imbalance to a region that loses 15 s.

Trigger: 32 ocean ranks, of which one takes 150 ms in place of 100, and 32 ice ranks that finish after step 29 of
300. If instead part of a group finishes, an even region is given seconds of imbalance. CONTROL=1: all run to the
end.
"""
import re

import numpy as np
from lib.values import CONTROL, folder, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (300, 64, 2)) * [100e6, 50e6]
ns[:, :32, 1] = ns[:, 32:, 0] = 0
ns[:, 5, 0] *= 1.5
record(ns, ["ocean", "ice"], "t.lag", "--no-clock", ends=[300] * 32 + [300 if CONTROL else 30] * 32)
text = must("report", "t.lag").stdout
print(text)
true = ns[:, :32, 0].mean(axis=1).sum() / ns[:, :32, 0].max(axis=1).sum()
row = re.search(r"^  ocean +([\d.]+ \w+) +([\d.]+) ", text, re.M)
verdict(abs(float(row[2]) - true) < 0.02, f"a load balance of {true:.2f} in ocean", f"{row[2]}, imbalance {row[1]}")
