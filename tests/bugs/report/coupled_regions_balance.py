#!/usr/bin/python3
"""In a coupled run, `report --json` and `diff` give each component's perfectly even region a balance of 0.50.

Promise: ranks are compared within their group (docs/groups.md).
Trigger: plain use: ranks 0-11 run only `ocean`, and ranks 12-23 only `ice`. CONTROL=1 has all run both.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, must, replay, verdict

folder()
ns = np.random.default_rng(1).uniform(7.92e6, 8.08e6, (200, 24, 2))
if not CONTROL:
    ns[:, :12, 1] = ns[:, 12:, 0] = 0
replay(ns, "t.lag", "--region-names", "ocean,ice")
regions = json.loads(must("report", "t.lag", "--json").stdout)["regions"]
regions += [region["b"] for region in json.loads(must("diff", "t.lag", "t.lag", "--json").stdout)["regions"]]
balances = [region["load_balance"] for region in regions]
balances += [1 - region["imbalance_ns"] / region["max_ns"] for region in regions]
rows = [line.split() for line in must("diff", "t.lag", "t.lag").stdout.splitlines()]
balances += [float(row[-1]) for row in rows if row[1:2] == ["work"]]
verdict(len(balances) == 10 and min(balances) > 0.98, "balances of 0.99", np.round(balances, 2))
