#!/usr/bin/python3
"""The exported speed of a rank without cells is anything from 0 to over 40, though all ranks are alike.

What happens: a partitioner left 3 of 64 ranks empty, which is just what the user wants to mend. All others get speeds
within 1% of 1. The empty ones get figures such as 42, 6.7 or 0. As METIS's target weights, those give one rank many
times its share of the mesh, and the next run is several times as slow as the one that was traced.

Promise: docs/counts.md, `speeds`: "Each rank's speed, where 1 is the model's. Divided by their sum, they are the target
weights of METIS (`tpwgts`) or the part sizes of Zoltan".

Trigger: a rank with no cells, which passes through its regions in 2 us. CONTROL=1 leaves no rank empty.

Cause: the speed was the expected time over the decoded time, and for such a rank both are only the codec's error.
"""
import numpy as np

from lib.answers import CONTROL, verdict
from lib.counted import costs, counted_trace

worst, seen = 0, []
for seed in range(6):
    rng = np.random.default_rng(seed)
    cells, empty = rng.integers(18_000, 25_000, 64), rng.choice(64, 3, replace=False)
    if not CONTROL:
        cells[empty] = 0
    work = np.stack([np.ones((200, 64)) * (cells * each + 0.002) for each in (2e-3, 1e-3)], axis=2)
    model = costs(counted_trace(work, ["assemble", "solve"], {"cells": cells}, seed))[0]
    speeds = np.array([1 if of is None else of for of in model["speeds"]])
    slowdown = cells.sum() * speeds.max() / speeds.sum() / cells.max()
    print(f"speeds from {speeds.min()} to {speeds.max()}: "
          f"with those part sizes a step takes {slowdown:.2f} times as long")
    worst, seen = max(worst, slowdown), [*seen, *speeds]
verdict(min(seen) < 0.9 or max(seen) > 1.1, "speeds within 10% of 1",
        f"{min(seen)} to {max(seen)}, and a repartitioned step up to {worst:.2f} times as long")
