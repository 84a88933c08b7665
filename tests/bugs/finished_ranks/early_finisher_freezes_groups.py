#!/usr/bin/python3
"""One rank that finishes during set-up leaves a coupled run with one group for good.

Trigger: no fault. All 25 ranks run `setup` for 100 steps, and a helper rank finishes after 50 of them. Then ranks
0-11 run only `ocean` and ranks 12-23 only `ice`, for 800 steps. The trace has the one group `all`, so every
`--group` is refused, though `report` finds the two for itself. By the code, names that `laggard_set` gives later
are lost too.
CONTROL=1 lets the helper go on with the ice.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, must, record, verdict

folder()
ns = np.random.default_rng(1).uniform(0.99, 1.01, (900, 25, 3))
ns[:100] *= [1e6, 0, 0]
ns[100:, :12] *= [0, 8e6, 0]
ns[100:, 12:] *= [0, 0, 4e6]
record(ns, ["setup", "ocean", "ice"], "t.lag", ends=[900] * 24 + [900 if CONTROL else 50])
groups = json.loads(must("info", "t.lag", "--json").stdout)["groups"]
verdict({"ocean", "ice"} <= {group["name"] for group in groups}, "the groups ocean and ice", groups)
