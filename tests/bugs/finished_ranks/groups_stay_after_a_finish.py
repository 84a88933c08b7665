#!/usr/bin/python3
"""Groups that form after a rank has finished are not stored, if the run had several groups by then.

Promise: ranks are compared within their group (docs/groups.md).
Trigger: beside four servers, 25 ranks run `setup` for 100 steps, and one of them finishes after 50. Then ranks 0-11
run only `ocean` and ranks 12-23 only `ice`. CONTROL=1 has no servers.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, must, record, verdict

folder()
ns = np.random.default_rng(1).uniform(0.99, 1.01, (500, 29, 4))
ns[:100, :25] *= [1e6, 0, 0, 0]
ns[100:, :12] *= [0, 8e6, 0, 0]
ns[100:, 12:25] *= [0, 0, 4e6, 0]
ns[:, 25:] *= [0, 0, 0, 1e6]
ranks = 25 if CONTROL else 29
record(ns[:, :ranks], ["setup", "ocean", "ice", "serve"], "t.lag", ends=[500] * 24 + [50] + [500] * (ranks - 25))
groups = json.loads(must("info", "t.lag", "--json").stdout)["groups"]
verdict({"ocean", "ice"} <= {group["name"] for group in groups}, "the groups ocean and ice", groups)
