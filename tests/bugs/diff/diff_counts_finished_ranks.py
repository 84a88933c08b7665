#!/usr/bin/python3
"""`diff` counts finished ranks as zero: it gives a run a load balance of 0.54 whose report says 0.99.

Trigger: 16 ranks with even work; in B eight finish after step 19 of 200. CONTROL=1: none does.
"""
import re

import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (200, 16, 2)) * [10e6, 5e6]
record(ns, ["x", "y"], "a.lag", "--no-clock")
record(ns, ["x", "y"], "b.lag", "--no-clock", ends=[200] * 8 + [200 if CONTROL else 20] * 8)
text = must("diff", "a.lag", "b.lag").stdout
print(text)
came = float(re.search(r"Load balance +[\d.]+ +([\d.]+)", text)[1])
true = lines(must("report", "b.lag", "--json"))[0]["load_balance"]
verdict(abs(came - true) < 0.02, f"B's load balance to be the report's {true:.2f}", came)
