#!/usr/bin/python3
"""A slow host with less work is missed, and gets a sound host's speed, if it is as quick as any in a small region.

A cell takes 24 us in the solver and 6 us in another region. One host of eight takes twice as long in the solver, and
has fewer cells to make up for it. The others' cells vary by 10%, which shows the solver's cost.

Promise: C6 and C7, docs/counts.md: a host that takes at least 15% longer for each unit is found, and has its speed.
Trigger: it is no slower in the other region. CONTROL=1 makes it as slow there.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import costs, counted_trace

is_slow = np.arange(64) < 8
unit_ms = np.where(is_slow[:, None], [0.048, 0.012 if CONTROL else 0.006], [0.024, 0.006])
cells = np.round(np.random.default_rng(1).uniform(27, 33, 64) / unit_ms.sum(axis=1))
trace = counted_trace(np.tile(cells[:, None] * unit_ms, (100, 1, 1)), ["solve", "pack"], {"cells": cells})
slower = {rank for of in report(trace)["findings"] if of["nature"] == "slower" for rank in of["ranks"]}
speeds = costs(trace)[0]["speeds"]
ratio = np.mean(speeds[:8]) / np.mean(speeds[8:])
verdict(slower != set(range(8)) or ratio > 0.65, "ranks 0-7 slower, at about half the speed",
        f"{sorted(slower)}, at {ratio:.2f}")
