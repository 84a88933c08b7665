#!/usr/bin/python3
"""One final output halves rank 0's speed in the exported costs.

All ranks take 15 us for a cell. After the last step, in which no cell is counted, rank 0 writes for 1.5 s.

Promise: C7, docs/counts.md: `speeds` are each rank's speed, and the target weights of METIS.
Trigger: the output. CONTROL=1 leaves it out.
"""
import numpy as np

from lib.answers import CONTROL, verdict
from lib.counted import costs, counted_trace

cells = np.tile(900 + 30 * np.arange(8), (101, 1))
cells[100] = 0
work = np.zeros((101, 8, 2))
work[:, :, 0] = 0.015 * cells
work[100, 0, 1] = 0 if CONTROL else 1500
[model] = costs(counted_trace(work, ["solve", "output"], {"cells": cells}))
verdict(model["speeds"][0] < 0.9 * model["speeds"][1], "the same speed for all", model["speeds"])
