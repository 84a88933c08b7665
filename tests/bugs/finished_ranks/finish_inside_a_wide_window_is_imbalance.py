#!/usr/bin/python3
"""Over budget, ranks that finish inside a wide window count as running and idle, and `report` invents imbalance.

Trigger: no fault. 64 equal ranks, of which 56 finish one after the other in steps 300-355, in a small budget.
`report` says "Load balance is at most 0.93 among those still running, and imbalance cost 320 ms to ...", where the
truth is 0.99 and 50 ms. Python's summary() gives that window a balance of 0.41.
CONTROL=1 gives the default budget.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
work = np.array([8e6, 3e6]) * np.random.default_rng(1).uniform(0.99, 1.01, (600, 64, 2))
total = work.sum(2, keepdims=True)
ns = np.concatenate([work, total.max(1, keepdims=True) - total + 2e5], 2)
record(ns, ["solve", "ice", "halo"], "own.lag", waits=[2], ends=[600] * 8 + list(range(300, 356)))
must("export", "own.lag", "--out", "t.csv")  # A replay's blocks do not depend on the machine.
must("replay", "t.csv", "--out", "t.lag", *([] if CONTROL else ["--budget", "8kB", "--expected-steps", 600]))
(window,) = lines(must("windows", "t.lag", "--json", "--steps", 340))
assert CONTROL or (window["steps"] > 16 and not window["step_lists"]), window
print(must("report", "t.lag").stdout.split("\n\n")[0])
balance = json.loads(must("report", "t.lag", "--json").stdout)["load_balance"]
verdict(balance > 0.98, "a load balance of 0.99, since no two running ranks differ by over 2%", balance)
