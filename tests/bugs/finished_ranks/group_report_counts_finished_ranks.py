#!/usr/bin/python3
"""`report --group` counts a group's finished ranks as zero: "Load balance is 0.66, which is poor", where it is
0.99.

Trigger: groups of 32 and 16 ranks with even work; 16 of the first finish after step 99 of 300. CONTROL=1: none
does.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (300, 48, 2)) * [100e6, 50e6]
ns[:, :32, 1] = ns[:, 32:, 0] = 0
record(ns, ["ocean", "ice"], "t.lag", "--no-clock", ends=[300] * 16 + [300 if CONTROL else 100] * 16 + [300] * 16)
print(must("report", "t.lag", "--group", "ocean").stdout)
balance = lines(must("report", "t.lag", "--group", "ocean", "--json"))[0]["load_balance"]
verdict(balance > 0.95, "a load balance of about 0.98", f"{balance:.2f}")
