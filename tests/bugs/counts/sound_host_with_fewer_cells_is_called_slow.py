#!/usr/bin/python3
"""A sound host with fewer cells is surely called slow if a region takes a fixed time.

In the region that follows the cells, that host takes exactly as long for each as the others.

Promise: C5 and C6, docs/counts.md; docs/reading.md: `doubtful` says that another cause would leave the same values.
Trigger: another region takes 20 ms on every rank. CONTROL=1 lets it follow the cells too.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import costs, counted_trace

cells = np.tile(np.random.default_rng(1).integers(970, 1030, 64), (200, 1))
cells[:, 56:] //= 2
work = np.stack([0.02 * cells if CONTROL else np.full(cells.shape, 20), 0.01 * cells], axis=2)
trace = counted_trace(work, ["coarse_solve", "advect"], {"cells": cells})
in_one_region = counted_trace(work.sum(2, keepdims=True), ["solve"], {"cells": cells})
findings = report(trace)["findings"] + report(in_one_region)["findings"]
blamed = [of["text"] for of in findings if of["nature"] == "slower" and not of["doubtful"]]
speed = costs(trace)[0]["speeds"][-1]
verdict(bool(blamed) or speed < 0.9, "no host that is surely slow", f"{blamed}, and the speed {speed}")
