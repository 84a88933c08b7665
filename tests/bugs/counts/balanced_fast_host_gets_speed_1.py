#!/usr/bin/python3
"""Where a balancer has made up for a fast host, the exported costs give all ranks the speed 1.

One host of eight is three times as fast and has three times the cells, so all ranks take 20 ms. The costs say that
a cell costs 0 ns, with no `unsure_ns`, and give every rank the speed 1. A partitioner that follows them undoes the
balance. Half of the hosts at half the speed give the same.

Promise: C7, docs/counts.md: `speeds` are each rank's speed, and "divided by their sum, they are the target weights
of METIS".
Trigger: the times are even. CONTROL=1 gives all ranks equally many cells.
Cause: `fit` needs a slope of time over units. Only ranks with far fewer units than the median lose their say, so
ranks with far more flatten it.
"""
import json

import numpy as np

from lib.answers import CONTROL, FOLDER, hosts_of, laggard, noisy, trace_of, verdict

rng = np.random.default_rng(1)
speeds = np.where(np.arange(64) < 8, 3, 1)
cells = np.tile(rng.integers(970, 1030, 64) * (1 if CONTROL else speeds), (256, 1))
np.save(f"{FOLDER}/cells.npy", cells)
work = noisy(rng, (256, 64, 1), 0.02 * (cells / speeds)[:, :, None])
trace = trace_of(work, "--counts", f"cells={FOLDER}/cells.npy", *hosts_of(64, 8))
[costs] = json.loads(laggard("export", trace, "--format", "costs").stdout)["groups"]
verdict(costs["speeds"][0] < 2.5 * costs["speeds"][8], "three times the speed for ranks 0-7",
        f"{costs['speeds'][0]} against {costs['speeds'][8]}, and {costs['unit_ns']}")
