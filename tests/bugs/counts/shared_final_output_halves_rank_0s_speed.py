#!/usr/bin/python3
"""One final output still halves rank 0's exported speed if the other ranks take a small part in it.

All ranks take 15 us for a cell. After the last step, rank 0 writes for 1.5 s, and the others for 0.1 s.

Promise: C7, docs/counts.md: `speeds` are each rank's speed, and leave out output.
Trigger: the others' part. CONTROL=1 leaves it out.
"""
import numpy as np

from lib.answers import CONTROL, verdict
from lib.counted import costs, counted_trace

cells = np.tile(900 + 30 * np.arange(8), (101, 1))
cells[100] = 0
work = np.zeros((101, 8, 2))
work[:, :, 0] = 0.015 * cells
work[100, :, 1] = [1500] + [0 if CONTROL else 100] * 7
[model] = costs(counted_trace(work, ["solve", "output"], {"cells": cells}))
verdict(model["speeds"][0] < 0.9 * model["speeds"][1], "the same speed for all", model["speeds"])
